#include "controller/moves/stripe_spread.h"

namespace evac {
namespace {

template <typename Map>
typename Map::mapped_type get_or_zero(const Map& map, typename Map::key_type key) {
  const auto found = map.find(key);
  return found != map.end() ? found->second : 0;
}

}  // namespace

WritableCapacity::WritableCapacity(const Fleet& fleet, DiskClass disk_class) {
  for (const FleetDisk& disk : fleet.get_disks()) {
    if (!fleet.is_writable(disk) || disk.record.is_flagged() ||
        !is_in_class(disk.record.kind, disk_class))
      continue;
    ++disk_count;
    total_bytes += disk.record.capacity_bytes;
    bytes_by_server[disk.server_number] += disk.record.capacity_bytes;
  }
}

uint64_t StripeSpread::compute_share(uint64_t capacity_bytes) const {
  return divide_rounding_up(group_copy_count_ * capacity_bytes,
                            std::max<uint64_t>(capacity_->total_bytes, 1));
}

bool StripeSpread::has_excess() const {
  return std::ranges::any_of(disk_counts_, [&](const auto& element) {
    return element.second > compute_share(fleet_.get_disk(element.first).record.capacity_bytes);
  });
}

void StripeSpread::start_group() {
  disk_counts_.clear();
  server_counts_.clear();
}

void StripeSpread::count_copies(const ReplicaSet& disks) {
  for (const DiskId disk : disks) {
    ++disk_counts_[disk];
    ++server_counts_[get_server(disk)];
  }
}

std::pair<uint32_t, uint32_t> StripeSpread::count_excess(DiskId disk) const {
  const auto count_above_share = [&](uint32_t copy_count, uint64_t capacity_bytes) -> uint32_t {
    if (copy_count == 0) return 0;
    return copy_count + 1 - std::min<uint64_t>(copy_count + 1, compute_share(capacity_bytes));
  };
  const uint32_t server = get_server(disk);
  return {count_above_share(get_or_zero(disk_counts_, disk),
                            fleet_.get_disk(disk).record.capacity_bytes),
          count_above_share(get_or_zero(server_counts_, server),
                            get_or_zero(capacity_->bytes_by_server, server))};
}

}  // namespace evac
