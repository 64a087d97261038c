#include <gmock/gmock.h>

#include "config/text_file.h"
#include "runtime/signal.h"
#include "tools/loadgen/report_format.h"

namespace evac::bench::report_test {
namespace {

constexpr WallTime kStartTime(1800000000s);

/// Has ten intervals of 100 ms, each with one read of (index + 1) times `latency`.
Report make_report(Duration latency) {
  Report report{.start_time = kStartTime, .end_time = kStartTime + 1s, .interval = 100ms};
  for (int index = 0; index < 10; ++index) {
    report.intervals[kStartTime + index * 100ms].reads.record((index + 1) * latency, 4096);
  }
  return report;
}

Result<Report> load_text(const std::string& text) {
  const std::string path = fmt::format("{}/bench-report-{}", testing::TempDir(), ::getpid());
  const ScopeExit remove_file([&] { ::unlink(path.c_str()); });
  EVAC_TRY(write_text_file(path, text));
  return load_report(path);
}

TEST(ReportTest, RefusesDeepNesting) {
  const Result<Report> report =
      load_text(R"({"format":)" + std::string(200000, '[') + std::string(200000, ']') + "}");
  EXPECT_THAT(report.error().message, testing::HasSubstr("maximum_depth"));
}

TEST(ReportTest, SurvivesJsonRoundTrip) {
  Report report = make_report(1234567ns);
  report.intervals[kStartTime].error_count = 2;
  report.add_message("message");
  const std::string json = format_report_json(report);
  EXPECT_EQ(format_report_json(load_text(json).value()), json);
}

TEST(ReportTest, RefusesOtherDocuments) {
  for (const char* text :
       {"", "[]", R"({"format": "x"})", R"({"format": "evac-bench-report-1"})"}) {
    EXPECT_THAT(load_text(text).error().message, testing::HasSubstr("evac-bench-report-1"));
  }
}

TEST(ReportTest, MergesOnlyIntervalsInWindow) {
  std::vector reports = {make_report(1ms), make_report(10ms)};
  reports[0].intervals[kStartTime].wrong_read_count = 1;
  EXPECT_FALSE(merge_reports(reports).value().is_successful());
  const Report window = merge_reports(reports, kStartTime + 100ms, kStartTime + 300ms).value();
  EXPECT_TRUE(window.is_successful());
  EXPECT_EQ(window.end_time - window.start_time, 200ms);
  const OperationStatistics reads = window.get_total().reads;
  EXPECT_EQ(reads.latencies.get_count(), 4);
  EXPECT_NEAR(to_seconds(reads.get_quantile(0.5)), 0.003, 0.0001);
  EXPECT_EQ(reads.maximum_latency, 30ms);
}

TEST(ReportTest, RefusesEmptyWindowAndDifferentIntervals) {
  std::vector reports = {make_report(1ms), make_report(1ms)};
  EXPECT_FALSE(merge_reports(reports, kStartTime + 1s));
  reports[1].interval = 1s;
  EXPECT_FALSE(merge_reports(reports));
}

}  // namespace
}  // namespace evac::bench::report_test
