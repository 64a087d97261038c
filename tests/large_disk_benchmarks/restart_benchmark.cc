// Measures the time and memory to open the disks of a server; see docs/operations/sizing.md.

#include <sys/resource.h>

#include <ctime>
#include <latch>
#include <thread>

#include "base/checksum.h"
#include "disk/device/encrypted_device.h"
#include "disk/device/simulated_device.h"
#include "disk/engine/metadata.h"
#include "large_disk_benchmarks/journal_image.h"
#include "runtime/event_loop.h"
#include "support/virtual_runtime.h"

namespace evac {
namespace {

constexpr Uuid kClusterId{1, 2};
constexpr uint32_t kExtentBlocks = kGiB / kBlockSize;
constexpr const char* kDiskKey = "0123456789abcdefghijklmnopqrstuv";
constexpr uint64_t kWriterCount = 8;
/// Three times the rate of the reference load, at one commit a second.
constexpr int kRewritesPerCommit = 20;

/// How the blocks of a disk were written.
enum class History : uint8_t {
  /// In order, by one owner.
  archive,
  /// At random, by kWriterCount successive owners, with 2^30 writes each.
  aged,
  /// At random over a year, by kWriterCount writers of a shared volume.
  shared,
};

/// Writes the journal, but no slot, of a disk that is filled to 80% and then rewritten at random.
class JournalGenerator {
 public:
  JournalGenerator(Device& device, const store::Layout& layout, store::RecoveredState state,
                   History history)
      : history_(history),
        block_count_(layout.size_bytes * 8 / 10 / kGiB * kExtentBlocks),
        scheduler_(device),
        metadata_(layout, scheduler_, std::move(state)) {}

  /// With `is_longest` it stops near the end of a checkpoint, and otherwise just after it.
  Task<void> write_journal(bool is_longest) {
    for (uint64_t number = 0; number < block_count_; ++number) {
      // An odd factor permutes the blocks of an extent.
      const uint64_t index = history_ == History::archive ? number : number * 6361;
      write_block(number / kExtentBlocks * kExtentBlocks + index % kExtentBlocks,
                  make_initial_version(number));
      if (number % 256 == 0) co_await commit_records();
    }
    // The first checkpoint of the full disk shows how long the second one will be.
    co_await rewrite_until_checkpoint(UINT32_MAX);
    const uint32_t page_count = metadata_.get_journal().get_written_pages().page_count;
    co_await rewrite_until_checkpoint(is_longest ? page_count - page_count / 50 : UINT32_MAX);
  }

 private:
  static constexpr uint64_t kGeneration = 50'000'000;
  static constexpr uint64_t kGenerationStep = 1'000'000;
  static constexpr auto kYear = static_cast<uint64_t>(Duration(365 * 24h).count());

  static Version make_shared_version(uint64_t time) {
    return {time - time % kSharedClockStep, mix_bits(1 + mix_bits(time) % kWriterCount)};
  }

  Version make_initial_version(uint64_t number) const {
    const uint64_t noise = mix_bits(number + 1);
    if (history_ == History::archive) return {kGeneration, number + 1};
    if (history_ == History::shared) return make_shared_version(57 * kYear + noise % kYear);
    return {kGeneration + noise % kWriterCount * kGenerationStep, noise >> 34U};
  }

  Version make_rewrite_version() {
    ++rewrite_count_;
    if (history_ == History::archive) return {kGeneration, block_count_ + rewrite_count_};
    if (history_ == History::shared) {
      return make_shared_version(58 * kYear + rewrite_count_ * 50'000'000);
    }
    return {kGeneration + (kWriterCount - 1) * kGenerationStep, (1U << 30U) + rewrite_count_};
  }

  void write_block(uint64_t number, Version version) {
    const store::BlockKey key{{VolumeId{1}, static_cast<uint32_t>(number / kExtentBlocks)},
                              static_cast<uint32_t>(number % kExtentBlocks)};
    const uint32_t slot = metadata_.find_slot(key, store::Placement::clustered).value();
    metadata_.complete_claim(
        metadata_.claim_slot({key, {version, slot}}, SpaceClass::client).value());
  }

  Task<void> commit_records() {
    store::JournalWriter& journal = metadata_.get_journal();
    EVAC_CHECK(co_await journal.commit(journal.get_appended_position()));
  }

  /// Ends when the next checkpoint is complete, or has `page_limit` pages.
  Task<void> rewrite_until_checkpoint(uint32_t page_limit) {
    const store::JournalWriter& journal = metadata_.get_journal();
    const uint32_t older_half = journal.get_written_pages().half.index;
    while (journal.get_written_pages().half.index == older_half ||
           (journal.is_rewriting() && journal.get_written_pages().page_count < page_limit)) {
      for (int count = 0; count < kRewritesPerCommit; ++count) {
        write_block(get_random().draw_below(block_count_), make_rewrite_version());
      }
      co_await commit_records();
    }
    co_await sleep_for(1ms);
  }

  History history_;
  uint64_t block_count_;
  uint64_t rewrite_count_ = 0;
  store::IoScheduler scheduler_;
  store::Metadata metadata_;
};

Task<void> write_image(std::string path, uint64_t size_bytes, History history, bool is_longest) {
  auto image = std::make_unique<JournalImage>(path, size_bytes, /*is_writable=*/true);
  store::Layout layout(store::make_superblock(kClusterId, kExtentBlocks, size_bytes));
  layout.required_features = store::kEncryptionFeature;
  EVAC_CHECK(co_await store::write_superblock(*image, layout));
  const auto device = create_encrypted_device(std::move(image), kDiskKey,
                                              store::kSuperblockAreaSize, layout.get_data_end());
  EVAC_CHECK(co_await store::initialize_journal(*device, layout));
  JournalGenerator generator(*device, layout,
                             (co_await store::recover_state(*device, layout)).value(), history);
  co_await generator.write_journal(is_longest);
}

/// The disks of one thread of a server.
struct ShardDisks {
  Task<void> open_disks(std::string path, uint64_t size_bytes, size_t disk_count) {
    TaskScope timer;
    timer.spawn(measure_stalls());
    EVAC_CHECK(co_await run_concurrently(
        disk_count, disk_count, [&](size_t /*index*/) { return open_disk(path, size_bytes); }));
    co_await sleep_for(20ms);
  }

  Task<Result<void>> open_disk(std::string path, uint64_t size_bytes) {
    auto image = std::make_unique<JournalImage>(path, size_bytes, /*is_writable=*/false);
    const uint64_t& byte_count = image->read_byte_count;
    auto device = std::make_unique<SimulatedDevice>(std::move(image), DiskModel::nearline);
    stores.push_back(EVAC_CO_TRY(
        co_await open_block_store(std::move(device), {kClusterId, kExtentBlocks, kDiskKey})));
    EVAC_CHECK(!stores.back()->is_salvaged() && stores.back()->list_corrupt_extents().empty());
    block_count = stores.back()->get_usage().used_bytes / kBlockSize;
    read_byte_count = byte_count;
    co_return {};
  }

  Task<void> measure_stalls() {
    while (true) {
      const TimePoint wake_time = get_now() + 10ms;
      co_await sleep_until(wake_time);
      longest_stall = std::max(longest_stall, get_now() - wake_time);
    }
  }

  std::vector<std::unique_ptr<BlockStore>> stores;
  Duration longest_stall{};
  /// Of one disk.
  uint64_t block_count = 0;
  uint64_t read_byte_count = 0;
};

/// Opens `disk_count` `nearline` disks on the image in real time, and exits.
[[noreturn]] void measure_opening(const std::string& path, uint64_t size_bytes, size_t disk_count,
                                  size_t thread_count) {
  const auto start_time = std::chrono::steady_clock::now();
  std::vector<ShardDisks> shards(thread_count);
  std::latch all_opened(std::ssize(shards));
  std::vector<std::jthread> threads(thread_count);
  for (size_t index = 0; index < thread_count; ++index) {
    threads[index] = std::jthread([&, index] {
      EventLoop loop;
      loop.run(shards[index].open_disks(path, size_bytes,
                                        divide_rounding_up(disk_count - index, thread_count)));
      all_opened.count_down();
      ::pause();
    });
  }
  all_opened.wait();
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  const double bytes_per_disk =
      static_cast<double>(usage.ru_maxrss * kKiB) / static_cast<double>(disk_count);
  fmt::print(
      "open_time={:.1f}s longest_stall={:.2f}s per disk: blocks={} read={}MiB cpu_time={:.1f}s "
      "peak_memory={:.3f}GiB bytes_per_block={:.2f}\n",
      to_seconds(std::chrono::steady_clock::now() - start_time),
      to_seconds(std::ranges::max_element(shards, {}, &ShardDisks::longest_stall)->longest_stall),
      shards[0].block_count, shards[0].read_byte_count / kMiB,
      static_cast<double>(std::clock()) / CLOCKS_PER_SEC / static_cast<double>(disk_count),
      bytes_per_disk / kGiB, bytes_per_disk / static_cast<double>(shards[0].block_count));
  std::ignore = std::fflush(stdout);
  std::_Exit(EXIT_SUCCESS);
}

}  // namespace
}  // namespace evac

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  using evac::History;
  const std::vector<std::string> words(arguments + 1, arguments + argument_count);
  const std::map<std::string, History> histories{
      {"archive", History::archive}, {"aged", History::aged}, {"shared", History::shared}};
  const auto parse_size = [&] {
    return std::stoull(words[2]) * 1'000'000'000 / evac::kPageSize * evac::kPageSize;
  };
  if (words.size() == 5 && words[0] == "write" && histories.contains(words[3])) {
    evac::VirtualRuntime().run(
        evac::write_image(words[1], parse_size(), histories.at(words[3]), words[4] == "longest"));
  } else if (words.size() == 5 && words[0] == "open") {
    evac::measure_opening(words[1], parse_size(), std::stoul(words[3]), std::stoul(words[4]));
  } else {
    fmt::print(stderr,
               "usage: restart_benchmark write NEW_IMAGE DISK_GB archive|aged|shared "
               "shortest|longest\n"
               "       restart_benchmark open IMAGE DISK_GB DISK_COUNT THREAD_COUNT\n");
    return 2;
  }
}
