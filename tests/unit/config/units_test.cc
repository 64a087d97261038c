#include "config/units.h"

#include <gmock/gmock.h>

#include "base/ids.h"

namespace evac::units_test {
namespace {

using testing::HasSubstr;

TEST(UnitsTest, ParsesSizesAsUsersTypeThem) {
  EXPECT_EQ(parse_size("4096").value(), 4096);
  EXPECT_EQ(parse_size("64KiB").value(), 65536);
  EXPECT_EQ(parse_size(" 64 kib ").value(), 65536);
  EXPECT_EQ(parse_size("1.5GiB").value(), 1536 * kMiB);
  EXPECT_EQ(parse_size("4G").value(), 4 * kGiB);
  EXPECT_EQ(parse_size("2TiB").value(), 2048 * kGiB);
  EXPECT_EQ(parse_size("9007199254740993").value(), 9007199254740993);
}

TEST(UnitsTest, RefusesMalformedAmbiguousAndOverflowingSizes) {
  for (const char* text : {"", "GiB", "-1", "1GB", "1,5GiB", "1.2.3MiB", "0.5", "1e3", "nan",
                           "0x10", "8192PiB", "99999999999999999999999"}) {
    const Result<uint64_t> size = parse_size(text);
    ASSERT_FALSE(size) << text;
    EXPECT_THAT(size.error().message, HasSubstr(fmt::format("'{}'", text)));
  }
}

TEST(UnitsTest, ParsesDurations) {
  EXPECT_EQ(parse_duration("0").value(), 0s);
  EXPECT_EQ(parse_duration("0ms").value(), 0s);
  EXPECT_EQ(parse_duration("0.1 S").value(), 100ms);
  EXPECT_EQ(parse_duration("5m").value(), 5min);
  EXPECT_EQ(parse_duration("2h").value(), 2h);
  EXPECT_EQ(parse_duration("14d").value(), 336h);
  for (const char* text : {"", "5", "-1s", "1 fortnight", "1m30s", "999999999h"}) {
    EXPECT_FALSE(parse_duration(text)) << text;
  }
  EXPECT_FALSE(parse_positive_duration("0s"));
  EXPECT_EQ(parse_duration("6 MIN").value(), 6min);
  for (const char* text : {"6M", " 12 M "}) EXPECT_FALSE(parse_duration(text)) << text;
}

TEST(UnitsTest, ChecksTheBoundsOfNumbers) {
  EXPECT_EQ(parse_fraction("1e-3").value(), 0.001);
  EXPECT_EQ(parse_integer("010", 1, 10).value(), 10);
  for (const char* text : {"nan", "inf", "-0.1", "1.01", "0,5", ""}) {
    EXPECT_FALSE(parse_fraction(text)) << text;
  }
  for (const char* text : {"0", "11", "-1", "1.0", "18446744073709551617"}) {
    EXPECT_FALSE(parse_integer(text, 1, 10)) << text;
  }
}

TEST(UnitsTest, ExactFormatsAreInversesOfTheParsers) {
  for (const uint64_t size : {size_t{0}, size_t{1}, kKiB + 1, 1536 * kMiB, kMiB * kGiB}) {
    EXPECT_EQ(parse_size(format_exact_size(size)).value(), size);
  }
  for (const Duration duration : std::initializer_list<Duration>{0s, 1ns, 2500us, 90s, 336h}) {
    EXPECT_EQ(parse_duration(format_exact_duration(duration)).value(), duration);
  }
}

TEST(UnitsTest, RoundsForDisplay) {
  EXPECT_EQ(format_size(0), "0 B");
  EXPECT_EQ(format_size(1023 * kMiB), "1023 MiB");
  EXPECT_EQ(format_size(1536 * kMiB), "1.5 GiB");
  EXPECT_EQ(format_duration(2504us), "2.5 ms");
  EXPECT_EQ(format_duration(0s), "0 s");
}

}  // namespace
}  // namespace evac::units_test
