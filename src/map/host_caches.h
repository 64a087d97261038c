#pragma once

#include "map/records.h"

/// A host that reconnects with a generation limit keeps its cache, but the read log of its former
/// connection is lost; see "Reconnections" in docs/takeover.md.
namespace evac {

/// Returns a new id. Its lower half is random, and its upper half is the number of records that
/// `volume` has had, whose displacement does not concern it.
HostCacheId make_host_cache_id(const VolumeRecord& volume);

/// Returns the record of the first open with `id`, which has seen `volume`. `is_writer_shared`
/// means that the opener's reads are ordered after the writes of the present writer.
HostCache make_host_cache(const VolumeRecord& volume, HostCacheId id, Uuid open_id,
                          bool is_writer_shared);

/// Has no effect if the id of `cache` has a record.
void add_host_cache(VolumeRecord& volume, const HostCache& cache);

/// Adds the record of `id` if it has none, and notes whether the open's reads can be provisional.
void record_host_open(VolumeRecord& volume, HostCacheId id, Uuid open_id, bool is_writer_shared);

/// False if `volume` makes later opens with `id` account for the reads of a new one already.
bool must_record_host_open(const VolumeRecord& volume, HostCacheId id, bool is_writer_shared);

/// Returns the lowest generation whose unfinished writer can have changed a block that an open
/// before `open_id` has read with `id`, or none if no such open has ever been recorded.
Generation find_uncompared_generation(const VolumeRecord& volume, HostCacheId id, Uuid open_id);

/// True if another open than `open_id` can have left unconfirmed provisional reads with `id`.
bool has_lost_provisional_reads(const VolumeRecord& volume, HostCacheId id, Uuid open_id);

/// Records that the first write of `open_id` has confirmed its provisional reads.
void clear_provisional_open(VolumeRecord& volume, Uuid open_id);

/// Records that no writer up to `generation` has changed a read with `id` unnoticed. That of
/// `generation` is the host's own, whose unanswered writes it sends again.
void confirm_host_cache(VolumeRecord& volume, HostCacheId id, Generation generation);

/// The same for the present generation, unless the reads overlap an unfinished writer.
void advance_host_cache(VolumeRecord& volume, HostCacheId id);

/// Erases the record of `id`; with `open_id`, only if that open has added it.
void remove_host_cache(VolumeRecord& volume, HostCacheId id, std::optional<Uuid> open_id);

}  // namespace evac
