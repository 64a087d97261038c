#include <gtest/gtest.h>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/histogram.h"
#include "base/ids.h"

namespace evac::primitives_test {
namespace {

TEST(HistogramTest, QuantileIsAnUpperBoundWithinTheStatedError) {
  for (Duration latency = 1us; latency < 24h; latency += latency / 7) {
    LatencyHistogram histogram;
    histogram.record(latency);
    EXPECT_GE(histogram.get_quantile(0.5), latency);
    EXPECT_LE(histogram.get_quantile(0.5), latency + latency / 64 + 1us);
  }
}

TEST(HistogramTest, MergesCountsAndClampsExtremeValues) {
  LatencyHistogram fast;
  EXPECT_EQ(fast.get_quantile(0.99), 0s);
  for (int count = 0; count < 98; ++count) fast.record(10us);
  LatencyHistogram extreme;
  extreme.record(-1s);
  extreme.record(Duration::max());
  fast.merge(extreme);
  EXPECT_EQ(fast.get_count(), 100);
  EXPECT_EQ(fast.get_quantile(0), 1us);
  EXPECT_EQ(fast.get_quantile(0.99), 11us);
  EXPECT_GT(fast.get_quantile(1), 10 * 24h);
}

TEST(ChecksumTest, MatchesTheCrc32cCheckValueAndContinues) {
  EXPECT_EQ(compute_crc32c(to_bytes("123456789")), 0xe3069283);
  EXPECT_EQ(compute_crc32c(to_bytes("6789"), compute_crc32c(to_bytes("12345"))), 0xe3069283);
}

TEST(BufferTest, IsPageAlignedAndKeptAliveByASlice) {
  Buffer buffer = Buffer::copy_from(to_bytes("abcdef"));
  EXPECT_EQ(reinterpret_cast<uintptr_t>(buffer.data()) % kPageSize, 0);
  buffer = buffer.slice(2, 3);
  const Buffer other = Buffer::allocate_zeroed(6);
  EXPECT_EQ(to_text(buffer.get_span()), "cde");
}

TEST(DiskIdTest, ParsesOnlyThePrintedForm) {
  EXPECT_EQ(parse_disk_id(fmt::format("{}", DiskId{17})).value(), DiskId{17});
  for (const char* text : {"", "disk-", "disk-0", "disk--1", "disk-1x", "disk-4294967296"}) {
    EXPECT_FALSE(parse_disk_id(text)) << text;
  }
}

}  // namespace
}  // namespace evac::primitives_test
