#include "protocol/log_report.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace evac::log_report_test {
namespace {

TEST(LogReportTest, DecodesTheElevenFieldsOfRelease04) {
  const std::string encoding("\1\0\0\2\3\4\5\6\7\0\1", 11);
  const Result<LogReport> report = decode_value<LogReport>(encoding);
  ASSERT_TRUE(report);
  EXPECT_TRUE(report->has_frames_of_closed_disk);
  EXPECT_EQ(report->bound_disk_tags, std::nullopt);
  EXPECT_EQ(encode_value(*report), encoding);
}

}  // namespace
}  // namespace evac::log_report_test
