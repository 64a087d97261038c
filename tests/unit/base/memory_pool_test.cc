#include "base/memory_pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

#include "base/buffer.h"
#include "base/ids.h"

namespace evac::memory_pool_test {
namespace {

/// Allocates sizes around the limits of all classes, and fills each with its index.
std::vector<std::span<char>> allocate_many_sizes() {
  std::vector<std::span<char>> allocations;
  for (size_t base = 64; base <= 8 * kMiB; base *= 2) {
    for (const size_t size :
         {base - 63, base - 1, base, base + 1, base / 4 * 5, base / 4 * 7 + 1}) {
      const std::span memory(static_cast<char*>(allocate_pooled(size)), size);
      EXPECT_EQ(reinterpret_cast<uintptr_t>(memory.data()) % (size > 4032 ? kPageSize : 64), 0U);
      std::ranges::fill(memory, static_cast<char>(allocations.size()));
      allocations.push_back(memory);
    }
  }
  return allocations;
}

void check_and_free(const std::vector<std::span<char>>& allocations) {
  for (size_t index = 0; index < allocations.size(); ++index) {
    const std::span<char> memory = allocations[index];
    EXPECT_EQ(std::ranges::count(memory, static_cast<char>(index)), std::ssize(memory));
    free_pooled(memory.data(), memory.size());
  }
}

TEST(MemoryPoolTest, AllocationsDoNotOverlapAfterReuseByOtherThreads) {
  for (int round = 0; round < 2; ++round) {
    const auto allocations = allocate_many_sizes();
    std::jthread([&] { check_and_free(allocations); }).join();
    check_and_free(allocate_many_sizes());
  }
}

TEST(MemoryPoolTest, ServesMoreThanItsArenaHolds) {
  std::vector<void*> blocks(300 * kMiB / kBlockSize);
  for (void*& block : blocks) block = allocate_pooled(kBlockSize);
  std::ranges::sort(blocks);
  EXPECT_EQ(std::ranges::adjacent_find(blocks), blocks.end());
  for (void* block : blocks) free_pooled(block, kBlockSize);
}

}  // namespace
}  // namespace evac::memory_pool_test
