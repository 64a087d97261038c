#include "controller/web/metrics.h"

#include <gmock/gmock.h>

namespace evac::metrics_test {
namespace {

TEST(MetricsTest, EscapesLabelsAndReplacesInvalidUtf8) {
  const ClusterSnapshot snapshot{
      .disks = {{.record = {.id = DiskId{1}, .rack = "a\"\\\nb", .model = "é\xff"}}}};
  EXPECT_THAT(format_metrics({.controller_name = "controller"}, &snapshot),
              testing::HasSubstr(R"(rack="a\"\\\nb",model="é)"
                                 "\uFFFD\","));
}

}  // namespace
}  // namespace evac::metrics_test
