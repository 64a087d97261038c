#include "base/codec.h"

#include <gtest/gtest.h>

#include "base/ids.h"
#include "base/time.h"

namespace evac::codec_test {
namespace {

using namespace std::string_literals;

struct Record {
  DiskId disk = DiskId::none;
  int32_t signed_number = 0;
  uint64_t large_number = 0;
  double fraction = 0;
  Duration duration{};
  std::optional<std::string> text;
  std::vector<ExtentId> extents;
  std::array<bool, 2> flags{};

  bool operator==(const Record&) const = default;
};

Record make_record() {
  return {DiskId{7}, -5, UINT64_MAX, 0.25, -3ms, "text", {{VolumeId{1}, 300}}, {true, false}};
}

struct FirstVersion {
  static constexpr size_t kPositionalFieldCount = 1;

  ExtentId extent;
  UnknownFields unknown_fields;
};

struct SecondVersion {
  static constexpr size_t kPositionalFieldCount = 1;
  bool operator==(const SecondVersion&) const = default;

  ExtentId extent;
  uint32_t width = 4;
  std::optional<Record> nested;
};

TEST(CodecTest, TaggedFieldsWithDefaultValuesAddNothing) {
  const ExtentId extent{VolumeId{1}, 300};
  EXPECT_EQ(encode_value(SecondVersion{extent}), encode_value(extent));
  EXPECT_EQ(decode_value<SecondVersion>(encode_value(extent))->width, 4);
  EXPECT_EQ(encode_value(SecondVersion{extent, 0}), "\x01\xac\x02\x00\x01\x01\x00"s);
}

TEST(CodecTest, UnknownFieldsStayWithTheirAggregateThroughARewrite) {
  std::vector<SecondVersion> records = {{{}, 0, make_record()}, {}, {{}, 9}};
  auto rewritten = decode_value<std::vector<FirstVersion>>(encode_value(records)).value();
  std::ranges::reverse(rewritten);
  std::ranges::reverse(records);
  EXPECT_EQ(decode_value<std::vector<SecondVersion>>(encode_value(rewritten)).value(), records);
}

struct CompleteRecord {
  static constexpr size_t kPositionalFieldCount = 2;

  std::vector<SecondVersion> first;
  SecondVersion second;
  std::string third;
  uint32_t fourth = 0;
  uint32_t fifth = 0;
};

struct ReducedRecord {
  static constexpr size_t kPositionalFieldCount = 2;

  Reserved<std::vector<SecondVersion>> first;
  SecondVersion second;
  ReservedTag third;
  Reserved<uint32_t> fourth;
  uint32_t fifth = 0;
};

TEST(CodecTest, ReservedFieldsKeepLaterTagsAndAreDiscardedByARewrite) {
  const CompleteRecord stored{{{{}, 7}, {{}, 8}}, {{}, 9}, "text", 4, 5};
  const auto reduced = decode_value<ReducedRecord>(encode_value(stored)).value();
  EXPECT_EQ(reduced.first.stored_value, stored.first);
  EXPECT_EQ(reduced.second, stored.second);
  EXPECT_EQ(reduced.fourth.stored_value, 4);
  EXPECT_EQ(reduced.fifth, 5);
  EXPECT_EQ(encode_value(reduced),
            encode_value(CompleteRecord{.second = stored.second, .fifth = 5}));
}

TEST(CodecTest, RejectsMalformedTaggedFields) {
  // An absent aggregate, a positional index, a truncated field and a malformed value.
  for (const std::string& tagged :
       {"\x05\x01\x01\x00"s, "\x00\x00\x01\x00"s, "\x00\x01\x02\x00"s, "\x00\x01\x01\x80"s}) {
    EXPECT_FALSE(decode_value<SecondVersion>(encode_value(SecondVersion{}) + tagged));
  }
}

TEST(CodecTest, RoundTripsEveryType) {
  EXPECT_EQ(decode_value<Record>(encode_value(make_record())).value(), make_record());
  EXPECT_EQ(decode_value<Record>(encode_value(Record{})).value(), Record{});
}

TEST(CodecTest, MatchesTheDocumentedBytes) {
  EXPECT_EQ(encode_value(ExtentId{VolumeId{1}, 300}), "\x01\xac\x02");
  EXPECT_EQ(encode_value(std::vector<std::optional<std::string>>{"hi", {}}), "\x02\x01\x02hi\0"s);
}

TEST(CodecTest, RejectsEveryTruncationAndTrailingBytes) {
  const std::string encoded = encode_value(make_record());
  for (size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_FALSE(decode_value<Record>(encoded.substr(0, size))) << size;
  }
  EXPECT_FALSE(decode_value<Record>(encoded + '\0'));
}

TEST(CodecTest, RejectsValuesOutOfRange) {
  EXPECT_FALSE(decode_value<uint8_t>(encode_value(256)));
  EXPECT_FALSE(decode_value<bool>(encode_value(2)));
  EXPECT_FALSE(decode_value<std::vector<int>>(encode_value(UINT64_MAX)));
  EXPECT_FALSE(decode_value<uint64_t>(std::string(10, '\xff') + '\x01'));
  EXPECT_FALSE(decode_value<uint64_t>(std::string(9, '\xff') + '\x02'));
}

TEST(CodecTest, BuffersReferenceThePayloadAndMustConsumeIt) {
  const Buffer payload = Buffer::allocate_zeroed(10);
  Encoder encoder;
  encoder.encode(std::vector{payload.slice(0, 4), payload.slice(4, 6)});
  EXPECT_EQ(encoder.payload.at(0).data(), payload.data());
  const auto decoded = decode_value<std::vector<Buffer>>(encoder.body, payload);
  EXPECT_EQ(decoded.value().at(1).data(), payload.data() + 4);
  EXPECT_FALSE(decode_value<std::vector<Buffer>>(encoder.body, payload.slice(0, 9)));
  EXPECT_FALSE(decode_value<std::vector<Buffer>>(encoder.body, Buffer::allocate(11)));
}

}  // namespace
}  // namespace evac::codec_test
