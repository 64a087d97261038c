#include "tools/backup/backup_directory.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "config/text_file.h"
#include "runtime/event_loop.h"
#include "support/memory_volume.h"
#include "support/temporary_directory.h"
#include "tools/backup/backup_base.h"
#include "tools/backup/backup_reader.h"
#include "tools/backup/backup_writer.h"

namespace evac::backup_directory_test {

using Names = std::set<std::string>;

/// By directory, the names that would survive a power loss. Null while no test records them.
std::map<std::filesystem::path, Names>* durable_names = nullptr;

}  // namespace evac::backup_directory_test

// These two replace the functions of the C library in this program.
extern "C" int fsync(int descriptor) {
  using evac::backup_directory_test::durable_names;
  if (durable_names == nullptr) return 0;
  const auto path = std::filesystem::canonical(fmt::format("/proc/self/fd/{}", descriptor));
  auto& names = (*durable_names)[path] = {};
  for (const auto& entry : std::filesystem::directory_iterator(path))
    names.insert(entry.path().filename());
  return 0;
}
extern "C" int fdatasync(int /*descriptor*/) { return 0; }

namespace evac::backup_directory_test {
namespace {

using testing::IsSupersetOf;

/// The snapshot of a number has that number as its UUID, its limit and its creation time.
class BackupDirectoryTest : public TemporaryDirectoryTest {
 protected:
  ~BackupDirectoryTest() override { durable_names = nullptr; }

  static Uuid make_uuid(uint64_t number) { return {1, number}; }

  Result<std::unique_ptr<BackupDirectory>> lock_backups(
      const std::string& volume_name = "scans", const std::function<void()>& report_wait = {}) {
    return BackupDirectory::lock_directory(path_, volume_name, report_wait);
  }

  Result<void> write_numbered_backup(const BackupDirectory& target, uint64_t number,
                                     std::optional<uint64_t> base_number = {},
                                     const std::string& volume_name = "scans",
                                     std::optional<uint64_t> chain_generation = {}) {
    BackupManifest manifest{volume_name,
                            "snapshot",
                            make_uuid(number),
                            base_number.transform(make_uuid),
                            fmt::format("{:04}", number),
                            volume_.get_size()};
    manifest.chain_generation = chain_generation;
    ChangedRanges ranges;
    if (!base_number) ranges.push_back({0, kBlockSize});
    return loop_.run(write_backup(volume_, ranges, target, manifest));
  }

  /// Returns the number of the base for a snapshot that follows those of `numbers`, or 0.
  uint64_t choose_base_number(const std::vector<uint64_t>& numbers) const {
    std::vector<SnapshotRecord> snapshots;
    snapshots.reserve(numbers.size());
    for (const uint64_t number : numbers) snapshots.push_back({Layer{number}, make_uuid(number)});
    return choose_backup_base(path_, {.name = "scans"}, snapshots, snapshots)
        ->uuid.value_or(Uuid())
        .low;
  }

  const std::filesystem::path root_ = std::filesystem::canonical(directory);
  const std::filesystem::path path_ = root_ / "backups/scans";
  std::map<std::filesystem::path, Names> names_;
  EventLoop loop_;
  MemoryVolume volume_{kBlockSize};
};

TEST_F(BackupDirectoryTest, RefusesTheSameVolumeAndWaitsForAnother) {
  auto first = lock_backups().value();
  EXPECT_EQ(lock_backups().error().code, ErrorCode::conflict);
  const auto second = lock_backups("logs", [&] { first.reset(); });
  EXPECT_TRUE(second);
  EXPECT_EQ(first, nullptr);
  EXPECT_EQ(lock_backups("logs").error().code, ErrorCode::conflict);
}

TEST_F(BackupDirectoryTest, NeverPublishesTheFileOfAnotherCommand) {
  const auto first = lock_backups().value();
  ASSERT_TRUE(write_numbered_backup(*first, 1));
  std::unique_ptr<BackupDirectory> second;
  volume_.before_request = [&](uint64_t) -> Task<Result<void>> {
    std::filesystem::remove(path_ / "evac-backup.lock");
    second = EVAC_CO_TRY(lock_backups());
    EVAC_CO_TRY(second->create_temporary_file(make_uuid(1)));
    co_return {};
  };
  EXPECT_EQ(write_numbered_backup(*first, 1).error().code, ErrorCode::conflict);
  EXPECT_TRUE(load_backup_chain(first->get_backup_path(make_uuid(1))));
}

TEST_F(BackupDirectoryTest, LockMakesTheBackupOfAnInterruptedCommandDurable) {
  ASSERT_TRUE(write_numbered_backup(*lock_backups().value(), 1));
  const std::filesystem::path backup = path_ / make_backup_name(make_uuid(1));
  std::filesystem::rename(get_manifest_path(backup), get_pending_manifest_path(backup));
  durable_names = &names_;
  const auto target = lock_backups().value();
  EXPECT_THAT(names_[path_],
              IsSupersetOf(Names{backup.filename(), get_manifest_path(backup).filename()}));
  EXPECT_EQ(names_[path_.parent_path()], Names{"scans"});
  EXPECT_EQ(names_[root_], Names{"backups"});
}

TEST_F(BackupDirectoryTest, TextFileInANewDirectoryIsDurable) {
  durable_names = &names_;
  ASSERT_TRUE(create_private_directory(path_));
  ASSERT_TRUE(write_text_file(path_ / "map-keys", "text"));
  EXPECT_EQ(names_[path_], Names{"map-keys"});
  EXPECT_EQ(names_[path_.parent_path()], Names{"scans"});
  EXPECT_EQ(names_[root_], Names{"backups"});
}

TEST_F(BackupDirectoryTest, FullBackupEndsTheFormerChainsOfItsVolume) {
  const auto target = lock_backups().value();
  ASSERT_TRUE(write_numbered_backup(*target, 1));
  ASSERT_TRUE(write_numbered_backup(*target, 4, 1));
  ASSERT_TRUE(write_numbered_backup(*target, 3, std::nullopt, "logs"));
  EXPECT_EQ(choose_base_number({1, 2, 4}), 4);
  ASSERT_TRUE(write_numbered_backup(*target, 2));
  EXPECT_EQ(choose_base_number({1, 2, 4}), 2);
  EXPECT_EQ(choose_base_number({2, 4}), 2);
  EXPECT_EQ(choose_base_number({1, 4}), 0);
}

TEST_F(BackupDirectoryTest, ChainEndsAtItsMaximumLength) {
  const auto target = lock_backups().value();
  constexpr uint64_t kLastNumber = kMaximumBackupChainLength;
  ASSERT_TRUE(write_numbered_backup(*target, 1));
  for (uint64_t number = 2; number <= kLastNumber; ++number)
    ASSERT_TRUE(write_numbered_backup(*target, number, number - 1));
  EXPECT_EQ(choose_base_number({kLastNumber - 1}), kLastNumber - 1);
  EXPECT_EQ(choose_base_number({kLastNumber - 1, kLastNumber}), 0);
}

TEST_F(BackupDirectoryTest, FullBackupOfAnEarlierSnapshotEndsTheFormerChain) {
  const auto target = lock_backups().value();
  ASSERT_TRUE(write_numbered_backup(*target, 2, {}, "scans", *find_chain_generation(path_)));
  ASSERT_TRUE(write_numbered_backup(*target, 1, {}, "scans", *find_chain_generation(path_) + 1));
  EXPECT_EQ(choose_base_number({1, 2}), 1);
  EXPECT_EQ(choose_base_number({2}), 0);
  // Release 0.4 can have written its backup first or last, so neither chain is continued.
  ASSERT_TRUE(write_numbered_backup(*target, 2));
  EXPECT_EQ(choose_base_number({1, 2}), 0);
  ASSERT_TRUE(write_numbered_backup(*target, 3, {}, "scans", *find_chain_generation(path_)));
  EXPECT_EQ(choose_base_number({1, 2, 3}), 3);
}

}  // namespace
}  // namespace evac::backup_directory_test
