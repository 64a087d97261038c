#include "base/log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <array>
#include <atomic>

namespace evac {
namespace {

std::atomic<LogLevel> lowest_level = LogLevel::warning;

spdlog::logger create_logger(const std::string& process_name) {
  spdlog::logger logger(process_name, std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger.set_level(spdlog::level::debug);
  logger.set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l %n %v", spdlog::pattern_time_type::utc);
  return logger;
}

spdlog::logger& get_logger() {
  static spdlog::logger logger = create_logger("evac");
  return logger;
}

}  // namespace

void configure_log(const std::string& process_name, LogLevel level) {
  get_logger() = create_logger(process_name);
  lowest_level = level;
}

bool is_log_enabled(LogLevel level) {
  return level >= lowest_level.load(std::memory_order_relaxed);
}

void write_log(LogLevel level, std::string_view message) {
  constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                  spdlog::level::err, spdlog::level::off};
  get_logger().log(kLevels[static_cast<size_t>(level)], message);
}

}  // namespace evac
