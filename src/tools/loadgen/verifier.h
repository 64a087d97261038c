#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "base/buffer.h"
#include "base/sector_format.h"
#include "runtime/runtime.h"
#include "tools/loadgen/state_file.h"

namespace evac::bench {

struct VerificationOptions {
  /// The volume was prefilled, so a sector of zeros is lost data.
  bool is_fully_written = false;
  /// Other invocations write at the same time. Their sectors are checked for all but their age.
  bool has_concurrent_writers = false;
};

/// Generates the writes of one volume and checks its reads. The volume is divided into units of
/// whole sectors, and every request covers exactly one unit.
///
/// A write is superseded once another write to its unit, begun after its acknowledgement, has been
/// acknowledged too. A read may return any write that was not superseded when the read began. A
/// failed write is never superseded, since it may take effect at any later time.
class Verifier {
 public:
  /// Marks the start of a read. Keep it until the read has been checked.
  struct PendingRead : ListHook {
    explicit PendingRead(Verifier& verifier);

    uint64_t start_tick;
  };

  /// Sequence numbers start above both `first_sequence` and `saved_floors`.
  Verifier(std::string_view volume_name, VerificationOptions options, SequenceFloors saved_floors,
           uint64_t run_id, uint64_t first_sequence);

  /// Fills `data` and returns the sequence number of the write.
  uint64_t begin_write(uint64_t offset, std::span<std::byte> data);
  /// Like begin_write for zeros. Write the unit afterward, because get_floors cannot express zeros.
  uint64_t begin_trim(uint64_t offset, size_t length);
  void acknowledge_write(uint64_t offset, uint64_t sequence);

  /// Returns the number of bytes that were never written, or describes the first wrong sector.
  Result<size_t> check_read(const PendingRead& read, uint64_t offset, size_t length,
                            std::span<const Buffer> chunks) const;

  /// Returns the saved floors, raised by the acknowledged writes of this invocation.
  SequenceFloors get_floors() const;

 private:
  /// Events are ordered by a counter. The sequence number of a write is the tick of its start.
  static constexpr uint64_t kNever = UINT64_MAX;

  struct Write {
    uint64_t sequence = 0;
    uint64_t acknowledgement_tick = kNever;
    bool is_trim = false;
  };
  struct UnitHistory {
    /// True if a read that began at `read_tick` may return the zeros of a trim.
    bool has_visible_trim(uint64_t read_tick) const {
      return trim_superseding_tick > read_tick || std::ranges::any_of(writes, &Write::is_trim);
    }

    uint64_t trim_superseding_tick = 0;
    size_t size = 0;
    uint64_t first_acknowledgement_tick = kNever;
    /// The writes that are not superseded, by ascending sequence.
    boost::container::small_vector<Write, 1> writes;
  };
  struct SupersededWrite {
    uint64_t sequence = 0;
    uint64_t tick = 0;
  };

  /// Returns the header of an intact sector of this volume and offset; a zero header for zeros.
  Result<SectorHeader> check_contents(uint64_t offset,
                                      std::span<const std::byte, kSectorSize> sector) const;
  Result<void> check_own_write(const SectorHeader& header, const UnitHistory& history,
                               uint64_t read_tick) const;
  Result<void> check_earlier_write(uint64_t offset, const SectorHeader& header,
                                   const UnitHistory& history, uint64_t read_tick) const;
  void erase_superseded_writes();

  uint64_t volume_tag_;
  VerificationOptions options_;
  SequenceFloors saved_floors_;
  uint32_t run_id_;
  uint64_t tick_;
  /// By offset.
  boost::unordered_flat_map<uint64_t, UnitHistory> histories_;
  /// Both by ascending tick. A superseded write is kept while an older read is in progress.
  IntrusiveList<PendingRead> pending_reads_;
  std::deque<SupersededWrite> superseded_writes_;
};

}  // namespace evac::bench
