#pragma once

#include <fmt/core.h>

#include <string>
#include <string_view>

namespace evac {

enum class LogLevel : uint8_t { debug, info, warning, error, off };

/// Sets the process name shown in every line and the lowest level written. Lines go to stderr.
void configure_log(const std::string& process_name, LogLevel level);
bool is_log_enabled(LogLevel level);
void write_log(LogLevel level, std::string_view message);

/// Messages have the form "event in words: key=value key=value".
template <typename... Args>
void log_message(LogLevel level, fmt::format_string<Args...> format, Args&&... args) {
  if (is_log_enabled(level)) write_log(level, fmt::format(format, std::forward<Args>(args)...));
}

}  // namespace evac
