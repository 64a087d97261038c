#include "tools/loadgen/verifier.h"

#include <gmock/gmock.h>
#include <zlib.h>

namespace evac::bench::verifier_test {
namespace {

using testing::HasSubstr;

constexpr size_t kUnitSize = 2 * kBlockSize;

struct Write {
  uint64_t sequence;
  Buffer data;
};

Verifier make_verifier(uint64_t run_id = 1, SequenceFloors floors = {},
                       VerificationOptions options = {}, std::string_view name = "volume") {
  return {name, options, std::move(floors), run_id, 100};
}

Write begin_write(Verifier& verifier, uint64_t offset = 0) {
  const Buffer data = Buffer::allocate(kUnitSize);
  return {verifier.begin_write(offset, data.get_span()), data};
}

Buffer complete_write(Verifier& verifier, uint64_t offset = 0) {
  const Write write = begin_write(verifier, offset);
  verifier.acknowledge_write(offset, write.sequence);
  return write.data;
}

/// Returns the error message for a read at offset 0, or "correct".
std::string check_chunks(Verifier& verifier, const Verifier::PendingRead& read,
                         const std::vector<Buffer>& chunks) {
  const Result<size_t> result = verifier.check_read(read, 0, kUnitSize, chunks);
  return result ? "correct" : result.error().message;
}

std::string check_new_read(Verifier& verifier, const Buffer& data) {
  return check_chunks(verifier, Verifier::PendingRead(verifier), {data});
}

TEST(VerifierTest, AcceptsZerosOnlyFromStartOfTrimUntilNextAcknowledgedWrite) {
  Verifier verifier = make_verifier();
  const Buffer zeros = Buffer::allocate_zeroed(kUnitSize);
  const Buffer trimmed = complete_write(verifier);
  const uint64_t sequence = verifier.begin_trim(0, kUnitSize);
  EXPECT_EQ(check_new_read(verifier, zeros), "correct");
  EXPECT_EQ(check_new_read(verifier, trimmed), "correct");
  verifier.acknowledge_write(0, sequence);
  EXPECT_THAT(check_new_read(verifier, trimmed), HasSubstr("stale data"));
  const Verifier::PendingRead earlier_read(verifier);
  complete_write(verifier);
  EXPECT_EQ(check_chunks(verifier, earlier_read, {zeros}), "correct");
  EXPECT_THAT(check_new_read(verifier, zeros), HasSubstr("lost data"));
}

TEST(VerifierTest, AcceptsZerosOnlyUntilFirstAcknowledgement) {
  Verifier verifier = make_verifier();
  const Buffer zeros = Buffer::allocate_zeroed(kUnitSize);
  const Write write = begin_write(verifier);
  const Verifier::PendingRead earlier_read(verifier);
  verifier.acknowledge_write(0, write.sequence);
  EXPECT_EQ(verifier.check_read(earlier_read, 0, kUnitSize, {&zeros, 1}).value(), kUnitSize);
  EXPECT_THAT(check_new_read(verifier, zeros), HasSubstr("lost data"));
}

TEST(VerifierTest, RejectsZerosOfPrefilledVolume) {
  Verifier verifier = make_verifier(1, {}, {.is_fully_written = true});
  EXPECT_THAT(check_new_read(verifier, Buffer::allocate_zeroed(kUnitSize)), HasSubstr("lost data"));
}

TEST(VerifierTest, AcceptsOverwrittenDataOnlyFromReadThatBeganEarlier) {
  Verifier verifier = make_verifier();
  const Buffer first = complete_write(verifier);
  const Buffer second = complete_write(verifier);
  const Verifier::PendingRead earlier_read(verifier);
  const Buffer third = complete_write(verifier);
  const Buffer fourth = complete_write(verifier);
  EXPECT_THAT(check_chunks(verifier, earlier_read, {first}), HasSubstr("stale data"));
  for (const Buffer& data : {second, third, fourth}) {
    EXPECT_EQ(check_chunks(verifier, earlier_read, {data}), "correct");
  }
  EXPECT_THAT(check_new_read(verifier, third), HasSubstr("stale data"));
}

TEST(VerifierTest, AcceptsEitherOfConcurrentWritesUntilBothAreOverwritten) {
  Verifier verifier = make_verifier();
  const Write slow = begin_write(verifier);
  const Buffer first = complete_write(verifier);
  const Buffer second = complete_write(verifier);
  verifier.acknowledge_write(0, slow.sequence);
  EXPECT_EQ(check_new_read(verifier, slow.data), "correct");
  EXPECT_EQ(check_new_read(verifier, second), "correct");
  EXPECT_THAT(check_new_read(verifier, first), HasSubstr("stale data"));
  complete_write(verifier);
  EXPECT_THAT(check_new_read(verifier, slow.data), HasSubstr("stale data"));
}

TEST(VerifierTest, DetectsEveryDamagedByteOfSector) {
  Verifier verifier = make_verifier();
  const Buffer data = complete_write(verifier);
  for (std::byte& byte : data.get_span().last(kSectorSize)) {
    byte ^= std::byte{0x10};
    ASSERT_THAT(check_new_read(verifier, data), HasSubstr("damaged data: offset=126976"));
    byte ^= std::byte{0x10};
  }
}

TEST(VerifierTest, DetectsDataOfAnotherOffsetOrVolume) {
  Verifier verifier = make_verifier();
  Verifier other = make_verifier(1, {}, {}, "other");
  EXPECT_THAT(check_new_read(verifier, complete_write(verifier, kUnitSize)),
              HasSubstr("misplaced data: offset=0 holds the data of offset=131072 of this"));
  EXPECT_THAT(check_new_read(verifier, complete_write(other)), HasSubstr("of another volume"));
}

TEST(VerifierTest, AcceptsMixtureOfWritesOnlyAtBlockBoundary) {
  Verifier verifier = make_verifier();
  const Buffer first = complete_write(verifier);
  const Buffer second = begin_write(verifier).data;
  const Verifier::PendingRead read(verifier);
  const auto check_split = [&](size_t size) {
    return check_chunks(verifier, read,
                        {first.slice(0, size), second.slice(size, kUnitSize - size)});
  };
  EXPECT_EQ(check_split(kBlockSize), "correct");
  EXPECT_THAT(check_split(kSectorSize), HasSubstr("torn block"));
}

TEST(VerifierTest, DetectsTornBlockOfEarlierInvocations) {
  constexpr size_t kPartSize = 4 * kSectorSize;
  Verifier first_writer = make_verifier(1);
  Verifier second_writer = make_verifier(2);
  Verifier reader = make_verifier(3);
  const Buffer base = complete_write(first_writer);
  const auto check_prefix = [&](const Buffer& prefix, size_t size) {
    return check_chunks(reader, Verifier::PendingRead(reader),
                        {prefix.slice(0, size), base.slice(size, kUnitSize - size)});
  };
  for (const Buffer& other : {complete_write(second_writer), Buffer::allocate_zeroed(kUnitSize)}) {
    EXPECT_THAT(check_prefix(other, kPartSize), HasSubstr("torn block"));
    EXPECT_EQ(check_prefix(other, kBlockSize), "correct");
  }
  const Buffer part = Buffer::allocate(kPartSize);
  second_writer.begin_write(0, part.get_span());
  EXPECT_EQ(check_prefix(part, kPartSize), "correct");
  EXPECT_THAT(check_prefix(part, kSectorSize), HasSubstr("torn block"));
  // An earlier release does not record the alignment.
  encode_sectors({compute_volume_tag("volume"), 0, 0x0123456789abcdef, 1}, part.get_span());
  EXPECT_EQ(check_prefix(part, kSectorSize), "correct");
}

TEST(VerifierTest, DetectsShortRead) {
  Verifier verifier = make_verifier();
  EXPECT_THAT(check_new_read(verifier, complete_write(verifier).slice(0, kBlockSize)),
              HasSubstr("returned length=65536"));
}

TEST(VerifierTest, ChecksEarlierInvocationAgainstStateFile) {
  Verifier writer = make_verifier(1);
  const Buffer first = complete_write(writer);
  const Buffer second = complete_write(writer);
  const Buffer unacknowledged = begin_write(writer).data;
  const std::string path = fmt::format("{}/bench-state-{}", testing::TempDir(), ::getpid());
  ASSERT_TRUE(save_state(path, {{"volume", writer.get_floors()}}));
  Verifier reader = make_verifier(2, load_state(path).value().at("volume"));
  std::filesystem::remove(path);

  EXPECT_EQ(check_new_read(reader, second), "correct");
  EXPECT_EQ(check_new_read(reader, unacknowledged), "correct");
  EXPECT_THAT(check_new_read(reader, first), HasSubstr("stale data"));
  EXPECT_THAT(check_new_read(reader, Buffer::allocate_zeroed(kUnitSize)), HasSubstr("lost data"));
  complete_write(reader);
  EXPECT_THAT(check_new_read(reader, second), HasSubstr("stale data"));
}

TEST(VerifierTest, AcceptsDataOfConcurrentInvocation) {
  Verifier verifier = make_verifier(1, {}, {.has_concurrent_writers = true});
  Verifier other = make_verifier(2);
  complete_write(verifier);
  EXPECT_EQ(check_new_read(verifier, complete_write(other)), "correct");
}

TEST(SectorFormatTest, IsIncompressible) {
  std::vector<Bytef> data(kMiB);
  encode_sectors({1, 0, 2, 3}, std::as_writable_bytes(std::span(data)));
  uLongf size = compressBound(data.size());
  std::vector<Bytef> compressed(size);
  ASSERT_EQ(compress2(compressed.data(), &size, data.data(), data.size(), 9), Z_OK);
  EXPECT_GT(size, data.size() * 99 / 100);
}

}  // namespace
}  // namespace evac::bench::verifier_test
