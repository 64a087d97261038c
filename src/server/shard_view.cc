#include "server/shard_view.h"

#include "map/map_keys.h"
#include "protocol/heartbeat_timing.h"

namespace evac {

const std::string* ShardView::find_volume_name(VolumeId volume) const {
  const auto found = volume_names_.find(volume);
  return found != volume_names_.end() ? &found->second : nullptr;
}

const VolumeOwnership* ShardView::find_ownership(VolumeId volume) const {
  const auto found = ownerships_.find(volume);
  return found != ownerships_.end() ? &found->second : nullptr;
}

ShardView::Generations ShardView::find_generations(VolumeId volume) const {
  const auto found = generations_.find(volume);
  return found != generations_.end() ? found->second : Generations{};
}

Generation ShardView::get_generation(VolumeId volume) const {
  return find_generations(volume).highest;
}

Generation ShardView::get_recorded_generation(VolumeId volume) const {
  return find_generations(volume).recorded;
}

bool ShardView::is_settled(VolumeId volume) const {
  const Generations generations = find_generations(volume);
  return generations.settled >= generations.highest;
}

uint64_t ShardView::get_volume_size(VolumeId volume) const {
  const auto found = volume_sizes_.find(volume);
  return found != volume_sizes_.end() ? found->second.volume_bytes : 0;
}

uint32_t ShardView::get_extent_blocks(VolumeId volume) const {
  const auto found = volume_sizes_.find(volume);
  return found != volume_sizes_.end() ? found->second.extent_blocks : kMaximumExtentBlocks;
}

Revision ShardView::get_layers_revision(VolumeId volume) const {
  const auto found = layers_revisions_.find(volume);
  return found != layers_revisions_.end() ? found->second : Revision::none;
}

void ShardView::apply_records(const HeartbeatRequest::Response& update) {
  if (update.cluster) cluster_ = *update.cluster;
  settings_ = update.settings;
  for (const VolumeName& volume : update.volume_names) volume_names_[volume.volume] = volume.name;
  for (const VolumeGeneration& volume : update.generations) {
    raise_generation(volume.volume, volume.generation);
    generations_[volume.volume].recorded = volume.generation;
  }
  if (!update.copies) return;
  for (const RecordCopy& copy : update.copies->records) {
    if (!copy.key.starts_with(kVolumePrefix)) continue;
    if (const Result<VolumeRecord> volume = decode_record<VolumeRecord>(copy.value)) {
      adopt_volume(*volume, copy.value);
      generations_[volume->id].recorded = volume->generation;
      if (volume->layers != get_layers(volume->id)) {
        layers_->set_layers(volume->id, volume->layers);
        layers_revisions_[volume->id] = copy.revision;
      }
    }
  }
}

void ShardView::adopt_volume(const VolumeRecord& volume, std::string record) {
  const SessionState& sessions = volume.sessions;
  const bool is_activated = sessions.activation && !sessions.writer;
  ownerships_[volume.id] = {volume.is_shared,
                            volume.generation,
                            volume.owner,
                            volume.fences.owners,
                            is_activated ? sessions.activation->client : "",
                            volume.transfer.has_value(),
                            volume.growth_revision != Revision::none};
  volume_names_[volume.id] = volume.get_served_name();
  volume_records_[volume.id] = std::move(record);
  volume_sizes_[volume.id] = {volume.size_bytes, volume.is_layout_unknown
                                                     ? kMaximumExtentBlocks
                                                     : cluster_.get_extent_blocks(volume)};
  raise_generation(volume.id, volume.generation);
  // The versions of a shared volume contain no generation.
  generations_[volume.id].settled =
      volume.is_shared ? volume.generation : volume.settled_generation;
}

void ShardView::erase_volume(VolumeId volume) {
  ownerships_.erase(volume);
  volume_names_.erase(volume);
  volume_records_.erase(volume);
  volume_sizes_.erase(volume);
  generations_[volume] = {.highest = get_generation(volume)};
}

std::string ShardView::get_volume_record(VolumeId volume) const {
  const auto found = volume_records_.find(volume);
  return found != volume_records_.end() ? found->second : "";
}

void ShardView::advance_revision(const HeartbeatRequest::Response& update) {
  if (update.revision > position_.revision) advance_time_ = get_now();
  position_ = {update.copies ? update.copies->timeline : update.timeline, update.revision};
  advanced_.notify_all();
}

Generation ShardView::raise_generation(VolumeId volume, Generation generation) {
  Generation& known = generations_[volume].highest;
  return known = std::max(known, generation);
}

Task<bool> ShardView::wait_for_revision(Revision target) {
  const TimePoint deadline = get_now() + kRevisionDeliveryTimeout;
  while (get_revision() < target) {
    // `target` comes from a client and may not exist, so the heartbeats only ask for any newer
    // revision. They then restart at most once for each revision.
    if (awaited_revision_ <= get_revision()) {
      awaited_revision_ = Revision{std::to_underlying(get_revision()) + 1};
      report_changed_.notify_all();
    }
    if (!co_await advanced_.wait_until(deadline)) break;
  }
  co_return get_revision() >= target;
}

Task<bool> ShardView::wait_for_layer(VolumeId volume, Layer layer) {
  const TimePoint deadline = get_now() + kRevisionDeliveryTimeout;
  while (get_layers(volume).head < layer) {
    if (get_now() >= deadline) co_return false;
    co_await wait_for_revision(Revision{std::to_underlying(get_revision()) + 1});
  }
  co_return true;
}

}  // namespace evac
