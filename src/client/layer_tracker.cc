#include "client/layer_tracker.h"

#include "map/snapshot_creation.h"
#include "protocol/snapshot_messages.h"

namespace evac {
namespace {

constexpr Duration kLayerReportRetryDelay = 200ms;

}  // namespace

void LayerTracker::observe_record(Uuid activation_id) {
  const VolumeRecord& record = volume_.get_record();
  changed_.notify_all();
  if (!has_activation(record, activation_id) || !has_claimed_generation(record) ||
      !has_pending_boundary(record) || !record.snapshots.creation) {
    attempt_.reset();
    return;
  }
  if (!attempt_ || attempt_->layer != record.layers.head) {
    attempt_ = {activation_id, record.generation, record.layers.head};
  }
  attempt_->awaits_group = record.snapshots.creation->needs_pause();
  if (reporter_.is_empty()) reporter_.spawn(report_progress());
}

Task<void> LayerTracker::wait_until_resumed() {
  while (is_paused()) {
    if (!attempt_->pause_end_time) {
      attempt_->pause_end_time =
          get_now() + get_pause_timeout(*volume_.get_record().snapshots.creation);
    }
    if (get_now() < *attempt_->pause_end_time) {
      co_await changed_.wait_until(*attempt_->pause_end_time);
      continue;
    }
    attempt_->has_expired = true;
    changed_.notify_all();
  }
}

Layer LayerTracker::start_write() {
  EVAC_CHECK(!is_paused());
  const Layer layer = volume_.get_record().layers.head;
  if (write_counts_.empty() || write_counts_.back().first != layer) {
    std::erase_if(write_counts_, [](const auto& element) { return element.second == 0; });
    write_counts_.emplace_back(layer, 0);
  }
  ++write_counts_.back().second;
  return layer;
}

void LayerTracker::end_write(Layer layer, Generation unknown_generation) {
  unknown_generation_ = std::max(unknown_generation_, unknown_generation);
  const auto found = std::ranges::find(write_counts_, layer, &std::pair<Layer, size_t>::first);
  if (--found->second == 0 && found + 1 != write_counts_.end()) write_counts_.erase(found);
  if (attempt_) changed_.notify_all();
}

WriterProgress LayerTracker::get_progress() const {
  if (attempt_->has_expired) return WriterProgress::expired;
  if (attempt_->awaits_group) return WriterProgress::paused;
  const bool has_former_write = std::ranges::any_of(write_counts_, [&](const auto& element) {
    return element.first != attempt_->layer && element.second > 0;
  });
  return has_former_write ? WriterProgress::unaware : WriterProgress::completed;
}

Task<void> LayerTracker::report_progress() {
  while (attempt_) {
    const ReportLayerRequest request{volume_.get_record().id, attempt_->activation_id,
                                     attempt_->generation, attempt_->layer, get_progress()};
    const WriterProgress recorded = volume_.get_record().snapshots.creation->progress;
    bool has_failed = false;
    if (recorded < WriterProgress::completed && has_unknown_write()) {
      // Only the sweep after a barrier decides that write. The next attempt follows it.
      has_failed = !co_await end_generation_(request.generation);
    } else if (recorded >= WriterProgress::completed || recorded >= request.progress) {
      co_await changed_.wait();
    } else if (const Result<LayerUpdate> update = co_await controllers_.call(request)) {
      for (const VolumeRecord& record : update->volumes) {
        volume_.update_record(record, update->revision);
      }
    } else {
      has_failed = true;
    }
    if (has_failed) co_await sleep_for(kLayerReportRetryDelay);
  }
}

}  // namespace evac
