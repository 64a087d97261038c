#include "server/continuity_record.h"

namespace evac {

void ContinuityRecord::start_recording(RuntimeFile file, BlockStore& store,
                                       const DiskRecord* previous, Uuid shard_instance) {
  const Content recorded = decode_value<Content>(file.previous_content).value_or(Content());
  // Another instance can have served the disk without this file.
  const bool is_latest = previous != nullptr && !previous->is_lost() &&
                         previous->shard_instance == recorded.shard_instance;
  file_ = std::move(file);
  content_ = {.shard_instance = shard_instance,
              .is_complete = recorded.is_complete && is_latest && !store.has_unconfirmed_blocks() &&
                             store.get_opening_position().includes_position(recorded.position)};
  store.set_commit_observer([this](const store::CommitPosition& position) {
    content_.position = position;
    write_content();
  });
}

void ContinuityRecord::set_complete(bool is_complete) {
  if (std::exchange(content_.is_complete, is_complete) != is_complete) write_content();
}

void ContinuityRecord::write_content() const {
  if (file_.write_content) file_.write_content(encode_value(content_));
}

}  // namespace evac
