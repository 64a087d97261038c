#include "disk/engine/log/write_log.h"

#include "disk/engine/log/log_ring.h"
#include "protocol/log_report.h"

namespace evac {
namespace {

/// With a single ring, a stall would have no standby, and the log no shorter path than its disk.
constexpr ptrdiff_t kMinimumHardDiskRings = 2;
constexpr uint64_t kDiskTagMask = 0xFFFF'FFFF;

bool is_usable_hard_disk(const std::shared_ptr<store::RingHandle>& ring) {
  return ring && !ring->is_flash && ring->is_usable();
}

bool is_copying_host(const std::shared_ptr<store::RingHandle>& ring) { return ring->is_copying; }

}  // namespace

void store::RingHandle::post_function(std::move_only_function<void(LogRing&)> function) {
  run_on_runtime(runtime, [self = shared_from_this(), call = std::move(function)]() mutable {
    if (self->ring != nullptr) call(*self->ring);
  });
}

bool WriteLog::has_bindings() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(streams_, [](const auto& disk) { return !disk.second.empty(); });
}

void WriteLog::add_disks(const std::vector<Uuid>& disks) {
  const std::scoped_lock lock(mutex_);
  are_disks_known_ = true;
  for (const Uuid disk : disks) {
    if (!streams_.contains(disk)) closed_disks_.try_emplace(disk, true);
  }
}

Result<void> WriteLog::check_disks_unbound() const {
  const std::scoped_lock lock(mutex_);
  if (!are_disks_known_) {
    return make_error(ErrorCode::conflict, "no disk has opened, for lack of a controller");
  }
  // Callers recognize a closed disk by the code `unavailable`, so this check is the first one.
  for (const auto& [disk, can_be_bound] : closed_disks_) {
    if (can_be_bound) return make_error(ErrorCode::unavailable, "disk_uuid={} is not open", disk);
  }
  for (const auto& [disk, streams] : streams_) {
    if (!streams.empty()) return make_error(ErrorCode::conflict, "disk_uuid={} is bound", disk);
  }
  return {};
}

void WriteLog::add_ring(std::shared_ptr<store::RingHandle> ring) {
  const std::scoped_lock lock(mutex_);
  rings_.push_back(std::move(ring));
}

void WriteLog::remove_ring(const store::RingHandle& ring) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(rings_, [&](const auto& other) { return other.get() == &ring; });
}

std::shared_ptr<store::RingHandle> WriteLog::find_ring(Uuid host) const {
  const std::scoped_lock lock(mutex_);
  const auto found = std::ranges::find(rings_, host, &store::RingHandle::host);
  return found != rings_.end() ? *found : nullptr;
}

size_t WriteLog::count_rings() const {
  const std::scoped_lock lock(mutex_);
  return rings_.size();
}

store::RingList WriteLog::select_rings(bool needs_encryption) {
  if (is_stopping_) return {};
  const auto is_permitted = [&](const auto& ring) {
    return ring->is_encrypted || !needs_encryption;
  };
  const std::scoped_lock lock(mutex_);
  for (const auto& ring : rings_) {
    if (ring->is_flash && ring->is_usable() && is_permitted(ring)) return {ring};
  }
  if (!options_.uses_hard_disks) return {};
  update_hosts();
  store::RingList rings = hosts_;
  if (rings.empty()) return {};
  const int64_t turn = (get_now().time_since_epoch() + skipped_time_) / options_.turn_time;
  std::ranges::rotate(rings, rings.begin() + turn % std::ssize(rings));
  if (incoming_host_) rings.push_back(incoming_host_);
  std::erase_if(rings, std::not_fn(is_permitted));
  return rings;
}

bool WriteLog::is_sole_host(const store::RingHandle& host) const {
  const std::scoped_lock lock(mutex_);
  return hosts_.size() == 1 && hosts_[0].get() == &host;
}

void WriteLog::shorten_turn(const store::RingHandle& host) {
  const std::scoped_lock lock(mutex_);
  const Duration time = get_now().time_since_epoch() + skipped_time_;
  const Duration elapsed_time = time % options_.turn_time;
  if (!hosts_.empty() && hosts_[time / options_.turn_time % hosts_.size()].get() == &host &&
      elapsed_time >= options_.shortened_turn_time) {
    skipped_time_ += options_.turn_time - elapsed_time;
  }
}

void WriteLog::update_hosts() {
  std::erase_if(hosts_, std::not_fn(is_usable_hard_disk));
  if (!is_usable_hard_disk(incoming_host_)) incoming_host_.reset();
  if (hosts_.empty() &&
      std::ranges::count_if(rings_, is_usable_hard_disk) < kMinimumHardDiskRings) {
    return;
  }
  while (hosts_.size() < options_.host_count) {
    auto host = incoming_host_ ? std::exchange(incoming_host_, nullptr) : take_next_host();
    if (!host) return;
    hosts_.push_back(std::move(host));
    replacement_time_ = get_now() + options_.host_replacement_interval;
  }
  if (incoming_host_ && get_now() >= replacement_time_) {
    hosts_[replaced_index_++ % hosts_.size()] = std::exchange(incoming_host_, nullptr);
    replacement_time_ = get_now() + options_.host_replacement_interval;
  } else if (!incoming_host_ && (get_now() + options_.binding_lead_time >= replacement_time_ ||
                                 std::ranges::any_of(hosts_, is_copying_host))) {
    incoming_host_ = take_next_host();
    replacement_time_ = get_now() + options_.binding_lead_time;
  }
}

std::shared_ptr<store::RingHandle> WriteLog::take_next_host() {
  for (size_t count = 0; count < rings_.size(); ++count) {
    const auto& ring = rings_[next_ring_index_++ % rings_.size()];
    if (is_usable_hard_disk(ring) && std::ranges::count(hosts_, ring) == 0) return ring;
  }
  return nullptr;
}

uint64_t WriteLog::draw_stream_id(Uuid disk) {
  // The id 0 stands for no stream.
  return (get_random()() & ~kDiskTagMask) | (kDiskTagMask + 1) | get_disk_tag(disk);
}

void WriteLog::set_streams(Uuid disk, std::vector<uint64_t> streams) {
  const std::scoped_lock lock(mutex_);
  streams_[disk] = std::move(streams);
  closed_disks_.erase(disk);
}

void WriteLog::erase_streams(Uuid disk) {
  const std::scoped_lock lock(mutex_);
  if (const auto streams = streams_.extract(disk)) closed_disks_[disk] = !streams.mapped().empty();
}

bool WriteLog::is_stream_used(uint64_t stream) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(
      streams_, [&](const auto& disk) { return std::ranges::count(disk.second, stream) > 0; });
}

void WriteLog::set_missing_hosts(Uuid disk, Uuid cluster_id, std::vector<Uuid> hosts) {
  const std::scoped_lock lock(mutex_);
  missing_hosts_[disk] = {cluster_id, std::move(hosts)};
}

bool WriteLog::is_host_missing(Uuid host, std::optional<Uuid> cluster_id) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(missing_hosts_, [&](const auto& disk) {
    return (!cluster_id || disk.second.cluster_id == *cluster_id) &&
           std::ranges::count(disk.second.hosts, host) > 0;
  });
}

bool WriteLog::is_stream_needed(uint64_t stream) const {
  const std::scoped_lock lock(mutex_);
  bool is_disk_open = false;
  for (const auto& [disk, streams] : streams_) {
    if (get_disk_tag(disk) != (stream & kDiskTagMask)) continue;
    if (std::ranges::count(streams, stream) > 0) return true;
    is_disk_open = true;
  }
  return !is_disk_open;
}

}  // namespace evac
