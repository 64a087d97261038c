#include "base/batch_allocator.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace evac::batch_allocator_test {
namespace {

constexpr size_t kHalfSlabSize = BatchAllocator::kSlabSize / 2;

TEST(BatchAllocatorTest, ReusesSlabOnlyAfterItsLastBuffer) {
  const BatchAllocator::SlabReservation reservation(1);
  const auto allocate_batch = [] {
    BatchAllocator allocator(BatchAllocator::kSlabSize);
    return std::array{allocator.allocate_buffer(kHalfSlabSize),
                      allocator.allocate_buffer(kHalfSlabSize)};
  };
  auto first = allocate_batch();
  const std::byte* const slab = first[0].data();
  EXPECT_EQ(first[1].data(), slab + kHalfSlabSize);
  std::ranges::fill(first[1].get_span(), std::byte{1});
  first[0] = {};

  for (const Buffer& buffer : allocate_batch()) {
    EXPECT_EQ(buffer.size(), kHalfSlabSize);
    std::ranges::fill(buffer.get_span(), std::byte{2});
  }
  EXPECT_EQ(std::ranges::count(first[1].get_span(), std::byte{1}), kHalfSlabSize);
  first[1] = {};
  EXPECT_EQ(allocate_batch()[0].data(), slab);
}

}  // namespace
}  // namespace evac::batch_allocator_test
