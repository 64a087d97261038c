#include "disk/health/smart_monitor.h"

#include <gmock/gmock.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include "disk/health/backing_device.h"
#include "disk/health/command_runner.h"
#include "support/temporary_directory.h"

namespace evac::smart_monitor_test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

template <typename Predicate>
bool wait_until(Predicate predicate) {
  const auto deadline = std::chrono::steady_clock::now() + 30s;
  while (!predicate()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(2ms);
  }
  return true;
}

class SmartMonitorTest : public TemporaryDirectoryTest {
 protected:
  /// Returns the path of a mock smartctl that runs `script` in the temporary directory.
  std::string write_mock(const std::string& script) const {
    const std::string path = write_file("smartctl", "#!/bin/sh\ncd \"${0%/*}\"\n" + script);
    fs::permissions(path, fs::perms::owner_all);
    return path;
  }
};

TEST_F(SmartMonitorTest, FollowsReportsAndBecomesUnknownWhenTheyFail) {
  const fs::path device = directory / "disk; $(exit)";
  fs::create_symlink("/dev/null", device);
  write_file("report", R"({"model_name": "M", "scsi_grown_defect_list": 3})");
  SmartMonitor monitor(
      device, {.smartctl_path = write_mock("[ \"$6\" = --nocheck=standby ] && [ -c \"$8\" ] && "
                                           "cat report; exit 4"),
               .interval = 5ms});
  ASSERT_TRUE(wait_until([&] { return monitor.get_latest_sample().reallocated_sectors == 3U; }));
  write_file("report", "not JSON");
  ASSERT_TRUE(wait_until([&] { return !monitor.get_latest_sample().has_telemetry(); }));
  EXPECT_EQ(monitor.get_latest_sample().model, "M");
  write_file("report", R"({"scsi_grown_defect_list": 4})");
  EXPECT_TRUE(wait_until([&] { return monitor.get_latest_sample().reallocated_sectors == 4U; }));
}

TEST_F(SmartMonitorTest, RequestsTheFarmLogOnlyFromVersionsThatHaveIt) {
  const auto write_report = [&](int minor_version, int defect_count) {
    write_file(
        "report",
        fmt::format(R"({{"smartctl": {{"version": [7, {}]}}, "scsi_grown_defect_list": {}}})",
                    minor_version, defect_count));
  };
  const auto has_argument = [&](const std::string& argument) {
    return fs::exists(directory / argument);
  };
  write_report(3, 1);
  SmartMonitor monitor(
      "/dev/null",
      {.smartctl_path =
           write_mock("for word; do case $word in --log=*) touch -- $word; esac; done; cat report"),
       .interval = 5ms});
  ASSERT_TRUE(wait_until([&] { return monitor.get_latest_sample().reallocated_sectors == 1U; }));
  write_report(3, 2);
  ASSERT_TRUE(wait_until([&] { return monitor.get_latest_sample().reallocated_sectors == 2U; }));
  EXPECT_TRUE(has_argument("--log=selftest"));
  EXPECT_FALSE(has_argument("--log=farm"));
  write_report(4, 2);
  EXPECT_TRUE(wait_until([&] { return has_argument("--log=farm"); }));
}

TEST_F(SmartMonitorTest, HungSmartctlBlocksNeitherSamplesNorDestruction) {
  SmartMonitor monitor("/dev/null",
                       {.smartctl_path = write_mock("touch started; sleep 3600"), .timeout = 1h});
  ASSERT_TRUE(wait_until([&] { return fs::exists(directory / "started"); }));
  const HealthSample sample = monitor.get_latest_sample();
  EXPECT_FALSE(sample.has_telemetry());
  EXPECT_TRUE(wait_until([&] { return monitor.get_latest_sample().time > sample.time; }));
}

TEST(CommandRunnerTest, RecoversFromMissingProgramTimeoutAndExcessOutput) {
  CommandRunner runner;
  EXPECT_THAT(runner.capture_output({"/nonexistent/smartctl"}, 30s, 100, {}).error().message,
              HasSubstr("/nonexistent/smartctl"));
  EXPECT_EQ(runner.capture_output({"sleep", "3600"}, 20ms, 100, {}).error().code,
            ErrorCode::timeout);
  EXPECT_THAT(runner.capture_output({"yes"}, 30s, 100, {}).error().message,
              HasSubstr("maximum_bytes=100"));
  EXPECT_EQ(runner.capture_output({"echo", "$HOME"}, 30s, 100, {}).value(), "$HOME\n");
}

class BackingDeviceTest : public TemporaryDirectoryTest {
 protected:
  void add_link(const std::string& name, const std::string& target) const {
    fs::create_directories((directory / name).parent_path());
    fs::create_directory_symlink(directory / target, directory / name);
  }
};

TEST_F(BackingDeviceTest, FollowsLayersOnlyToSingleDisk) {
  const std::string file = write_file("disk.img", "");
  EXPECT_FALSE(find_backing_device(file, directory));

  struct stat status{};
  ASSERT_EQ(::stat(file.c_str(), &status), 0);
  write_file("devices/sdx/sdx2/partition", "2");
  add_link("devices/dm-0/slaves/sdx2", "devices/sdx/sdx2");
  add_link(fmt::format("dev/block/{}:{}", major(status.st_dev), minor(status.st_dev)),
           "devices/dm-0");
  EXPECT_EQ(find_backing_device(file, directory).value(), "/dev/sdx");

  add_link("devices/dm-0/slaves/sdy", "devices/sdy");
  EXPECT_THAT(find_backing_device(file, directory).error().message, HasSubstr("member_count=2"));

  write_file("devices/dm-0/dm/uuid", "mpath-35000c500a1b2c3d4\n");
  write_file("devices/sdy/device/state", "running\n");
  EXPECT_EQ(find_backing_device(file, directory).value(), "/dev/sdy");
}

}  // namespace
}  // namespace evac::smart_monitor_test
