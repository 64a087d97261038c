#include <gtest/gtest.h>

#include "etcd/client/watch_decoder.h"

namespace evac::watch_history_test {
namespace {

/// `value` is in base64.
std::string format_event(uint64_t revision, std::string_view value) {
  return fmt::format(
      R"({{"result":{{"events":[{{"kv":{{"key":"AAAA","value":"{}","mod_revision":"{}"}}}}]}}}})"
      "\n",
      value, revision);
}

TEST(WatchHistoryTest, ResumesOnlyAfterTheRevisionThatWasDelivered) {
  WatchDecoder first(Revision{4});
  ASSERT_TRUE(first.append_input(format_event(5, "BBBB")));
  const uint64_t digest = first.take_revision().value_or(RevisionChanges()).digest;

  WatchDecoder same_history(Revision{5}, digest);
  EXPECT_TRUE(same_history.append_input(format_event(5, "BBBB") + format_event(6, "DDDD")));
  EXPECT_TRUE(same_history.take_revision());

  WatchDecoder other_history(Revision{5}, digest);
  const auto result = other_history.append_input(format_event(5, "CCCC") + format_event(6, "DDDD"));
  EXPECT_TRUE(!result && result.error().code == ErrorCode::not_found);
  EXPECT_FALSE(other_history.take_revision());
}

}  // namespace
}  // namespace evac::watch_history_test
