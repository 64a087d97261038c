#include "base/log.h"

#include <fmt/format.h>
#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <array>
#include <atomic>
#include <nlohmann/json.hpp>

#include "base/fork_guard.h"
#include "base/immortal.h"

namespace evac {
namespace {

using Json = nlohmann::ordered_json;

std::atomic<LogLevel> lowest_level = LogLevel::warning;
LogFormat log_format = LogFormat::text;

spdlog::logger create_logger(const std::string& process_name) {
  spdlog::logger logger(process_name, std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger.set_level(spdlog::level::debug);
  logger.set_pattern(log_format == LogFormat::json
                         ? R"({"time":"%Y-%m-%dT%H:%M:%S.%eZ","level":"%l",%v)"
                         : "%Y-%m-%dT%H:%M:%S.%eZ %l %v",
                     spdlog::pattern_time_type::utc);
  return logger;
}

spdlog::logger& get_logger() {
  return get_immortal([] { return create_logger("evac"); });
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

}  // namespace

void configure_log(const std::string& process_name, LogLevel level, LogFormat format) {
  log_format = format;
  get_logger() = create_logger(process_name);
  lowest_level = level;
}

bool is_log_enabled(LogLevel level) {
  return level >= lowest_level.load(std::memory_order_relaxed);
}

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                  spdlog::level::err, spdlog::level::off};
  const ForkGuard guard;
  spdlog::logger& logger = get_logger();
  logger.log(kLevels[static_cast<size_t>(level)],
             format_record(logger.name(), {format.data(), format.size()}, arguments));
}

void exit_with_error(std::string_view cause) {
  write_log(LogLevel::error, "fatal error: cause={}", fmt::make_format_args(cause));
  std::_Exit(EXIT_FAILURE);
}

}  // namespace evac
