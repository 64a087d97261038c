#pragma once

#include <fmt/core.h>

#include <string>
#include <string_view>

/// One line on stderr for each record, whatever the arguments contain; see
/// docs/operations/monitoring.md.
namespace evac {

enum class LogLevel : uint8_t { debug, info, warning, error, off };
enum class LogFormat : uint8_t { text, json };

/// Sets the process name shown in every line and the lowest level written. Precondition: no other
/// thread is logging.
void configure_log(const std::string& process_name, LogLevel level,
                   LogFormat format = LogFormat::text);
/// From now on, records wait in a queue while stderr blocks; before, they are dropped.
/// Preconditions: no other thread is logging, and the process neither forks nor replaces its
/// program.
void start_log_thread();
/// Writes `text` as it is, after the queued records. Waits for stderr for at most a second.
void write_final_text(std::string_view text);
bool is_log_enabled(LogLevel level);
void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments);

/// `format` has the form "event in words: key={} key={}". A JSON record takes its fields from the
/// placeholders of `format`, so the text of an argument cannot add or change a field.
template <typename... Args>
void log_message(LogLevel level, fmt::format_string<Args...> format, Args&&... args) {
  if (is_log_enabled(level)) write_log(level, format, fmt::make_format_args(args...));
}

/// Reports `cause` at any log level, and exits with status 1 without waiting for other threads.
[[noreturn]] void exit_with_error(std::string_view cause);

}  // namespace evac
