#pragma once

#include "map/records.h"

/// A host that reconnects with a generation limit keeps its cache, but the read log of its former
/// connection is lost; see "Reconnections" in docs/takeover.md.
namespace evac {

/// Records the open `open_id` with `limit`, unless the limit has a record. `is_writer_shared` means
/// that the opener's reads are ordered after the writes of the present writer.
void add_host_cache(VolumeRecord& volume, Generation limit, Uuid open_id, bool is_writer_shared);

/// Returns the lowest generation whose unfinished writer can have changed a block that an open
/// before `open_id` has read with `limit`, or none if there was no such open.
Generation find_uncompared_generation(const VolumeRecord& volume, Generation limit, Uuid open_id);

/// Records that no writer up to `generation` has changed a read with `limit` unnoticed. That of
/// `generation` is the host's own, whose unanswered writes it sends again.
void confirm_host_cache(VolumeRecord& volume, Generation limit, Generation generation);

/// The same for the present generation, unless the reads overlap an unfinished writer.
void advance_host_cache(VolumeRecord& volume, Generation limit);

/// Erases the record of `limit`; with `open_id`, only if that open has added it.
void remove_host_cache(VolumeRecord& volume, Generation limit, std::optional<Uuid> open_id);

}  // namespace evac
