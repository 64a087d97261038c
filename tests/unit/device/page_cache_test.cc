#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include "disk/device/file_device.h"
#include "runtime/event_loop.h"
#include "support/temporary_directory.h"

namespace evac::page_cache_test {
namespace {

class PageCacheTest : public TemporaryDirectoryTest {
 protected:
  /// Opens the file as on a file system without direct I/O, and leaves its first page cached.
  DiskFile open_cached_file() {
    DiskFile file = open_disk_file({directory / "disk", kMiB}).value();
    file.is_buffered = true;
    const int descriptor = file.descriptor->get();
    EVAC_CHECK(::fcntl(descriptor, F_SETFL, 0) == 0 && ::pwrite(descriptor, "data", 4, 0) == 4 &&
               ::fsync(descriptor) == 0);
    return file;
  }

  static bool is_page_cached(const DiskFile& file) {
    void* const page = ::mmap(nullptr, kPageSize, PROT_READ, MAP_SHARED, file.descriptor->get(), 0);
    unsigned char state = 0;
    EVAC_CHECK(::mincore(page, kPageSize, &state) == 0 && ::munmap(page, kPageSize) == 0);
    return (state & 1U) != 0;
  }

  static int64_t get_input_sector_count() {
    rusage usage{};
    EVAC_CHECK(::getrusage(RUSAGE_SELF, &usage) == 0);
    return usage.ru_inblock;
  }

  /// True if the file system evicts pages, and the kernel counts the reads from its drive.
  bool is_cache_observable() {
    const DiskFile file = open_cached_file();
    ::posix_fadvise(file.descriptor->get(), 0, 0, POSIX_FADV_DONTNEED);
    const int64_t sector_count = get_input_sector_count();
    char byte = 0;
    return !is_page_cached(file) && ::pread(file.descriptor->get(), &byte, 1, 0) == 1 &&
           get_input_sector_count() > sector_count;
  }

  void SetUp() override {
    TemporaryDirectoryTest::SetUp();
    if (!is_cache_observable()) GTEST_SKIP() << "directory=" << directory << " is not on a drive";
  }
};

TEST_F(PageCacheTest, OpeningEvictsThePagesOfAnEarlierProcess) {
  open_cached_file();
  EXPECT_FALSE(is_page_cached(open_disk_file({directory / "disk"}).value()));
}

TEST_F(PageCacheTest, BufferedReadComesFromTheDrive) {
  EventLoop loop;
  FileDevice device(open_cached_file(), nullptr, [] { return std::shared_ptr<IoRing>(); });
  const int64_t sector_count = get_input_sector_count();
  ASSERT_TRUE(loop.run(device.read(0, Buffer::allocate(kPageSize))));
  EXPECT_GT(get_input_sector_count(), sector_count);
}

}  // namespace
}  // namespace evac::page_cache_test
