#include "protocol/disk_directory.h"

namespace evac {
namespace {

constexpr Duration kLookupTimeout = 1s;
/// Lookups that nobody waits for are this far apart, since a dead server fails every request.
constexpr Duration kBackgroundLookupInterval = 200ms;
/// A disk of 1 TB takes longer than this to fill its margin at 300 MB/s.
constexpr Duration kFullnessLifetime = 30s;

}  // namespace

void DiskDirectory::add_locations(const std::vector<DiskLocation>& locations) {
  for (const DiskLocation& location : locations) {
    Route& route = routes_[location.disk];
    // The map lags behind the disk's own answers, so only those clear the state.
    route = {&connections_.get_client(location.address),
             location.presence,
             location.revision,
             location.is_nearly_full || route.is_nearly_full,
             get_now(),
             location.is_failure_assumed};
  }
}

void DiskDirectory::add_unknown_locations(const std::vector<DiskLocation>& locations) {
  for (const DiskLocation& location : locations) {
    if (!routes_.contains(location.disk)) add_locations({location});
  }
}

void DiskDirectory::prefetch_locations(const DiskList& disks) {
  for (const DiskId disk : disks) {
    if (!routes_.contains(disk)) request_lookup(disk);
  }
}

std::vector<DiskLocation> DiskDirectory::list_known_locations(const DiskList& disks) const {
  std::vector<DiskLocation> locations;
  for (const DiskId disk : disks) {
    if (const RpcClient* connection = find_connection(disk)) {
      locations.push_back({disk, connection->get_address()});
    }
  }
  return locations;
}

Task<void> DiskDirectory::refresh_locations(DiskList disks) {
  if (disks.empty()) co_return;
  for (const DiskId disk : disks) request_lookup(disk);
  is_lookup_awaited_ = true;
  lookup_awaited_.notify_all();
  const uint64_t lookup_number = started_lookup_count_ + 1;
  while (completed_lookup_count_ < lookup_number) co_await lookup_completed_.wait();
}

RpcClient* DiskDirectory::find_connection(DiskId disk) const {
  const auto found = routes_.find(disk);
  return found != routes_.end() ? found->second.connection : nullptr;
}

DiskPresence DiskDirectory::get_presence(DiskId disk, Revision minimum_revision) const {
  const auto found = routes_.find(disk);
  if (found == routes_.end()) return DiskPresence::online;
  const Route& route = found->second;
  return route.revision >= minimum_revision ? route.presence
                                            : std::min(route.presence, DiskPresence::offline);
}

SynchronizationQuorum::PresenceLookup DiskDirectory::make_presence_lookup(
    Revision minimum_revision) const {
  return [this, minimum_revision](DiskId disk) -> SynchronizationQuorum::MemberPresence {
    const auto found = routes_.find(disk);
    return {get_presence(disk, minimum_revision),
            found != routes_.end() && found->second.is_failure_assumed};
  };
}

bool DiskDirectory::may_be_full(DiskId disk) const {
  const auto found = routes_.find(disk);
  return found == routes_.end() || found->second.is_nearly_full ||
         get_now() > found->second.fullness_time + kFullnessLifetime;
}

void DiskDirectory::record_fullness(DiskId disk, bool is_nearly_full) {
  Route& route = routes_.at(disk);
  route.is_nearly_full = is_nearly_full;
  route.fullness_time = get_now();
}

void DiskDirectory::request_lookup(DiskId disk) {
  requested_.insert(disk);
  if (lookups_.is_empty()) lookups_.spawn(run_lookups());
}

Task<void> DiskDirectory::run_lookups() {
  while (!requested_.empty()) {
    LookupDisksRequest request{{requested_.begin(), requested_.end()}};
    requested_.clear();
    is_lookup_awaited_ = false;
    ++started_lookup_count_;
    const auto response = co_await controllers_.call(std::move(request), kLookupTimeout);
    if (response) add_locations(response->disks);
    ++completed_lookup_count_;
    lookup_completed_.notify_all();
    if (!is_lookup_awaited_) co_await lookup_awaited_.wait_for(kBackgroundLookupInterval);
  }
}

}  // namespace evac
