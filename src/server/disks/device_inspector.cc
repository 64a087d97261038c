#include "server/disks/device_inspector.h"

#include "base/checksum.h"
#include "base/codec.h"
#include "disk/health/device_discovery.h"
#include "disk/health/drive_label.h"
#include "runtime/event_loop.h"

namespace evac {
namespace {

constexpr Duration kLabelTimeout = 1s;

}  // namespace

Task<DriveLabel> DeviceInspector::read_label(std::string path) const {
  auto reading = EventLoop::get_current().run_blocking(
      [path, is_simulated = has_simulated_disks_]() -> Result<DriveLabel> {
        std::error_code ignored_error;
        if (!is_simulated || std::filesystem::is_block_file(path, ignored_error)) {
          return find_drive_label(path);
        }
        return DriveLabel{fmt::format("SIM{:08X}", compute_crc32c(to_bytes(path)))};
      });
  co_return (co_await run_with_timeout(kLabelTimeout, std::move(reading))).value_or(DriveLabel());
}

Task<Result<DiscoverDevicesRequest::Response>> DeviceInspector::discover_devices(
    const DiscoverDevicesRequest& request) const {
  if (has_simulated_disks_ && request.paths.empty()) {
    co_return make_error(ErrorCode::invalid_argument,
                         "a server with simulated disks examines only the devices of --device");
  }
  auto discovery = EventLoop::get_current().run_blocking(
      [paths = request.paths] { return evac::discover_devices(paths); });
  co_return DiscoverDevicesRequest::Response{EVAC_CO_TRY(
      co_await run_with_timeout(DiscoverDevicesRequest::kTimeout, std::move(discovery)))};
}

}  // namespace evac
