// Times the comparison of three full replicas that differ in one block, without sockets; see
// docs/operations/sizing.md.

#include <ctime>

#include "disk/engine/block_index.h"
#include "runtime/event_loop.h"
#include "server/copy/copy_plan.h"

namespace evac {
namespace {

constexpr int kRepetitionCount = 5;
constexpr ExtentId kExtent{VolumeId{1}, 0};
constexpr uint32_t kDifferingIndex = 7;

double get_cpu_milliseconds() { return 1e3 * static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

class Comparison {
 public:
  explicit Comparison(uint32_t block_count) {
    for (store::BlockIndex& index : indexes_) {
      for (uint32_t slot = 0; slot < block_count; ++slot) {
        index.set_entry({kExtent, slot * 6361 % block_count},
                        {{1, 1 + (mix_bits(slot) >> 34U)}, slot});
      }
    }
    indexes_[0].set_entry({kExtent, kDifferingIndex}, {});
  }

  Task<void> print_times(bool uses_digests) {
    source_milliseconds_ = 0;
    const double start_time = get_cpu_milliseconds();
    for (int repetition = 0; repetition < kRepetitionCount; ++repetition) {
      GetTableRequest request{.block_count = kMaximumExtentBlocks};
      if (uses_digests) request = *collect_tables({}).make_comparison_request(false);
      const TableSet tables = collect_tables(request);
      const auto missing_blocks = co_await find_missing_blocks(
          entry_, tables, DiskId{1},
          [&](VersionAddress address) {
            return indexes_[0].get_block_info({kExtent, address.index});
          },
          DiskList{DiskId{2}, DiskId{3}}, false);
      EVAC_CHECK(missing_blocks.size() == 1 && missing_blocks[0].address.index == kDifferingIndex);
    }
    fmt::print("extent_gib={} uses_digests={} cpu_ms={:.2f} source_stall_ms={:.2f}\n",
               indexes_[1].get_data_block_count() * kBlockSize / kGiB, uses_digests,
               (get_cpu_milliseconds() - start_time) / kRepetitionCount,
               source_milliseconds_ / kReplicaCount / kRepetitionCount);
  }

 private:
  TableSet collect_tables(const GetTableRequest& request) {
    TableSet tables;
    for (size_t position = 0; const store::BlockIndex& index : indexes_) {
      source_milliseconds_ -= get_cpu_milliseconds();
      GetTableRequest::Response response{{.is_verified = true}, index.get_summary(kExtent)};
      if (request.block_count == 0) {
        response.range_digests = index.list_range_digests(kExtent);
      } else if (request.range_numbers.empty()) {
        response.blocks = index.get_table(kExtent, 0, request.block_count);
      } else {
        response.blocks = index.get_table(kExtent, request.range_numbers[0] * kDigestRangeBlocks,
                                          kDigestRangeBlocks);
      }
      const std::string bytes = encode_value(response);
      source_milliseconds_ += get_cpu_milliseconds();
      tables.add_table(entry_.current[position++], *decode_value<GetTableRequest::Response>(bytes));
    }
    return tables;
  }

  ExtentEntry entry_{Epoch::first, {DiskId{1}, DiskId{2}, DiskId{3}}};
  std::array<store::BlockIndex, kReplicaCount> indexes_;
  double source_milliseconds_ = 0;
};

}  // namespace
}  // namespace evac

// NOLINTNEXTLINE(bugprone-exception-escape): an exception ends the benchmark.
int main() {
  using namespace evac;
  EventLoop loop;
  for (const uint64_t size : {kGiB, 4 * kGiB, 16 * kGiB}) {
    Comparison comparison(size / kBlockSize);
    for (const bool uses_digests : {false, true}) loop.run(comparison.print_times(uses_digests));
  }
}
