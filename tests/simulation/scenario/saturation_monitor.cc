#include "simulation/scenario/saturation_monitor.h"

#include <algorithm>
#include <set>

#include "protocol/log_report.h"

namespace evac::simulation {
namespace {

constexpr Duration kSampleInterval = 5ms;
constexpr size_t kSampleCount = SaturationMonitor::kIoTimeout / kSampleInterval;
/// The slowest disks of a scenario complete about twice as many device requests in that time.
constexpr size_t kMinimumRequestCount = 8;

}  // namespace

Task<void> SaturationMonitor::run() {
  for (;; co_await sleep_for(kSampleInterval)) {
    for (BlockStore* store : monitor_.list_open_stores()) {
      if (!store->get_device().get_properties().is_rotational) continue;
      std::deque<Sample>& samples = samples_[store->get_uuid()];
      samples.push_back(
          {store->get_device().get_oldest_request(), store->get_statistics().client_queue_length,
           store->get_log_statistics().bound_disk_tags.value_or(std::vector<uint32_t>())});
      if (samples.size() > kSampleCount) samples.pop_front();
    }
  }
}

bool SaturationMonitor::has_saturated_disk(const std::set<Uuid>& members,
                                           bool has_write_log) const {
  // A logged write waits in turn for its disk and for the host of the ring.
  const size_t minimum_busy_count = has_write_log ? kSampleCount * 2 / 3 : kSampleCount * 9 / 10;
  const auto hosts_member_log = [&](const Sample& sample) {
    return std::ranges::any_of(members, [&](Uuid member) {
      return std::ranges::count(sample.bound_disk_tags, get_disk_tag(member)) > 0;
    });
  };
  return std::ranges::any_of(samples_, [&](const auto& disk) {
    if (!members.contains(disk.first) && std::ranges::none_of(disk.second, hosts_member_log)) {
      return false;
    }
    size_t busy_count = 0;
    std::set<uint64_t> device_requests;
    for (const Sample& sample : disk.second) {
      if (sample.device_request == 0 || sample.client_queue_length == 0) continue;
      ++busy_count;
      device_requests.insert(sample.device_request);
    }
    return busy_count >= minimum_busy_count && device_requests.size() >= kMinimumRequestCount;
  });
}

}  // namespace evac::simulation
