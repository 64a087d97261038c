#include "server/disks/disk_survey.h"

#include <algorithm>

namespace evac {
namespace {

/// A Signal cannot wake another thread.
constexpr Duration kPollInterval = 10ms;
/// A drive can appear late after a power cut, because its enclosure staggers the spin-up.
constexpr Duration kMissingRingTimeout = 30s;
/// Covers the replay of a large disk's journal.
constexpr Duration kOpeningRingTimeout = 5min;

}  // namespace

void DiskSurvey::add_shard_paths(uint32_t shard_index, const std::set<std::string>& paths) {
  const std::scoped_lock lock(mutex_);
  started_shards_.insert(shard_index);
  untried_paths_.insert(paths.begin(), paths.end());
}

void DiskSurvey::record_contents(const std::string& path, std::optional<Uuid> disk) {
  const std::scoped_lock lock(mutex_);
  untried_paths_.erase(path);
  unknown_paths_.erase(path);
  closed_paths_.erase(path);
  contents_[path] = disk;
  std::erase_if(claims_,
                [&](const auto& claim) { return claim.second == path && claim.first != disk; });
}

void DiskSurvey::record_unknown_contents(const std::string& path) {
  const std::scoped_lock lock(mutex_);
  if (untried_paths_.erase(path) > 0) unknown_paths_.insert(path);
}

Task<void> DiskSurvey::wait_for_all_paths() const {
  const TimePoint deadline = get_now() + kIdentificationTimeout;
  while (!is_complete() && get_now() < deadline) co_await sleep_for(kPollInterval);
}

bool DiskSurvey::is_complete() const {
  const std::scoped_lock lock(mutex_);
  return started_shards_.size() == shard_count_ && untried_paths_.empty();
}

bool DiskSurvey::has_found_disk(Uuid disk) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(contents_,
                             [&](const auto& element) { return element.second == disk; });
}

bool DiskSurvey::is_open(Uuid disk, const std::string& path) const {
  const std::scoped_lock lock(mutex_);
  const auto found = contents_.find(path);
  return found != contents_.end() && found->second == disk && !closed_paths_.contains(path);
}

void DiskSurvey::add_unlocking_disks(int32_t count) {
  const std::scoped_lock lock(mutex_);
  unlocking_count_ += count;
}

std::optional<Duration> DiskSurvey::get_ring_timeout(Uuid host) const {
  const std::scoped_lock lock(mutex_);
  if (started_shards_.size() < shard_count_ || unlocking_count_ > 0) return std::nullopt;
  const bool is_opening = std::ranges::any_of(contents_, [&](const auto& element) {
    return element.second == host && !closed_paths_.contains(element.first);
  });
  return is_opening ? kOpeningRingTimeout : kMissingRingTimeout;
}

bool DiskSurvey::may_hold_disk(Uuid disk, const std::string& excluded_path) const {
  if (!is_complete()) return true;
  const std::scoped_lock lock(mutex_);
  return !unknown_paths_.empty() || std::ranges::any_of(contents_, [&](const auto& element) {
    return element.second == disk && element.first != excluded_path;
  });
}

std::string DiskSurvey::claim_disk(Uuid disk, const std::string& path) {
  const std::scoped_lock lock(mutex_);
  return claims_.try_emplace(disk, path).first->second;
}

void DiskSurvey::record_closing(const std::string& path) {
  const std::scoped_lock lock(mutex_);
  closed_paths_.insert(path);
}

void DiskSurvey::release_closed_disk(Uuid disk) {
  const std::scoped_lock lock(mutex_);
  const auto claim = claims_.find(disk);
  if (claim != claims_.end() && closed_paths_.contains(claim->second)) claims_.erase(claim);
}

void DiskSurvey::assign_path(const std::string& path, uint32_t shard_index) {
  const std::scoped_lock lock(mutex_);
  assigned_shards_[path] = shard_index;
}

std::optional<uint32_t> DiskSurvey::find_assigned_shard(const std::string& path) const {
  const std::scoped_lock lock(mutex_);
  const auto found = assigned_shards_.find(path);
  return found != assigned_shards_.end() ? std::optional(found->second) : std::nullopt;
}

std::optional<std::string> DiskSurvey::start_formatting(const std::string& drive_key,
                                                        const std::string& path) {
  const std::scoped_lock lock(mutex_);
  const auto [entry, is_inserted] = formatting_paths_.try_emplace(drive_key, path);
  return is_inserted ? std::nullopt : std::optional(entry->second);
}

void DiskSurvey::end_formatting(const std::string& drive_key) {
  const std::scoped_lock lock(mutex_);
  formatting_paths_.erase(drive_key);
}

}  // namespace evac
