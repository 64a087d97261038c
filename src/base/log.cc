#include "base/log.h"

#include <fmt/format.h>
#include <poll.h>
#include <spdlog/pattern_formatter.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <nlohmann/json.hpp>

#include "base/fork_guard.h"
#include "base/immortal.h"
#include "base/log_queue.h"

namespace evac {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kFinalWriteTimeout = 1s;

std::atomic<LogLevel> lowest_level = LogLevel::warning;
LogFormat log_format = LogFormat::text;
/// Never destroyed, because its thread can be blocked at exit.
LogQueue* log_queue = nullptr;
std::atomic<uint64_t> dropped_count = 0;

std::string& get_process_name() {
  return get_immortal([] { return std::string("evac"); });
}

std::string escape_control_characters(std::string_view text) {
  std::string escaped;
  for (const char letter : text) {
    const auto byte = static_cast<unsigned char>(letter);
    if (std::iscntrl(byte) != 0 || letter == '\\') {
      escaped += fmt::format("\\x{:02x}", byte);
    } else {
      escaped += letter;
    }
  }
  return escaped;
}

/// Returns the formatted argument of each "key={}" in `format`. Ends at an escaped brace or a
/// nested placeholder, after which placeholders and arguments no longer correspond.
Json extract_fields(std::string_view format, fmt::format_args arguments) {
  Json fields = Json::object();
  for (size_t index = 0; format.contains('{'); ++index) {
    const size_t start = format.find('{');
    const size_t end = format.find('}', start);
    const std::string_view specification = format.substr(start + 1, end - start - 1);
    if (specification.contains('{') || (end > start + 1 && specification[0] != ':')) break;
    std::string_view key = format.substr(0, start);
    if (key.ends_with('=')) {
      key.remove_suffix(1);
      key.remove_prefix(key.find_last_of(" (") + 1);
      fields[std::string(key)] =
          fmt::vformat(fmt::format("{{{}{}}}", index, specification), arguments);
    }
    format.remove_prefix(end + 1);
  }
  return fields;
}

/// Returns the part of the line that follows the time and the level.
std::string format_record(const std::string& process_name, std::string_view format,
                          fmt::format_args arguments) {
  const std::string message = fmt::vformat(format, arguments);
  if (log_format == LogFormat::text) return escape_control_characters(process_name + " " + message);
  const Json record = {{"process", process_name},
                       {"event", format.substr(0, format.find_first_of(":{"))},
                       {"fields", extract_fields(format, arguments)},
                       {"message", message}};
  return record.dump(-1, ' ', true, Json::error_handler_t::replace).substr(1);
}

std::string format_line(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                  spdlog::level::err, spdlog::level::off};
  const ForkGuard guard;
  spdlog::pattern_formatter formatter(log_format == LogFormat::json
                                          ? R"({"time":"%Y-%m-%dT%H:%M:%S.%eZ","level":"%l",%v)"
                                          : "%Y-%m-%dT%H:%M:%S.%eZ %l %v",
                                      spdlog::pattern_time_type::utc);
  const std::string record =
      format_record(get_process_name(), {format.data(), format.size()}, arguments);
  spdlog::memory_buf_t line;
  formatter.format({"", kLevels[static_cast<size_t>(level)], record}, line);
  return {line.data(), line.size()};
}

/// Returns false if the text was dropped. `timeout` bounds the wait for stderr.
bool try_write(std::string_view text, Duration timeout) {
  if (log_queue != nullptr) {
    const bool is_queued = log_queue->try_append(text);
    if (timeout > 0s) log_queue->flush_lines(timeout);
    return is_queued;
  }
  pollfd request{.fd = STDERR_FILENO, .events = POLLOUT};
  if (::poll(&request, 1, static_cast<int>(timeout / 1ms)) <= 0) return false;
  write_text(STDERR_FILENO, text);
  return true;
}

}  // namespace

void configure_log(const std::string& process_name, LogLevel level, LogFormat format) {
  log_format = format;
  get_process_name() = process_name;
  lowest_level = level;
}

void start_log_thread() { log_queue = new LogQueue(STDERR_FILENO); }

void write_final_text(std::string_view text) { try_write(text, kFinalWriteTimeout); }

bool is_log_enabled(LogLevel level) {
  return level >= lowest_level.load(std::memory_order_relaxed);
}

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  std::string text = format_line(level, format, arguments);
  const uint64_t count = dropped_count.exchange(0);
  if (count > 0) {
    text.insert(0, format_line(LogLevel::warning, "log records dropped: count={}",
                               fmt::make_format_args(count)));
  }
  if (!try_write(text, 0s)) dropped_count += count + 1;
}

void exit_with_error(std::string_view cause) {
  write_final_text(
      format_line(LogLevel::error, "fatal error: cause={}", fmt::make_format_args(cause)));
  std::_Exit(EXIT_FAILURE);
}

}  // namespace evac
