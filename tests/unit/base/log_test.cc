#include "base/log.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace evac {
namespace {

std::string capture_record(LogFormat format, std::string_view cause) {
  configure_log("server \"1\"", LogLevel::info, format);
  testing::internal::CaptureStderr();
  log_message(LogLevel::warning, "open failed: {} times (id={:x}) cause={}", 3, 255, cause);
  configure_log("evac", LogLevel::warning);
  return testing::internal::GetCapturedStderr();
}

TEST(LogTest, TextRecordEscapesControlCharacters) {
  EXPECT_THAT(capture_record(LogFormat::text, "a\nb\x1b\\"),
              testing::EndsWith(R"(Z warning server "1" open failed: 3 times (id=ff) )"
                                R"(cause=a\x0ab\x1b\x5c)"
                                "\n"));
}

TEST(LogTest, ArgumentCannotAddJsonField) {
  const std::string line = capture_record(LogFormat::json, "\"}\n id=7 {}\xff");
  EXPECT_EQ(line.find('\n'), line.size() - 1);
  const auto record = nlohmann::json::parse(line);
  EXPECT_EQ(record["level"], "warning");
  EXPECT_EQ(record["process"], "server \"1\"");
  EXPECT_EQ(record["event"], "open failed");
  EXPECT_EQ(record["fields"], (nlohmann::json{{"id", "ff"}, {"cause", "\"}\n id=7 {}\uFFFD"}}));
}

}  // namespace
}  // namespace evac
