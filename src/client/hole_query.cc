#include "client/hole_query.h"

#include "protocol/table_set.h"

namespace evac {

Task<Result<HoleMap>> attempt_hole_query(ReplicaRound& round, const ReadView& view,
                                         uint32_t first_index, uint32_t count) {
  constexpr Duration kStragglerTimeout = 50ms;
  const ExtentEntry& entry = round.get_entry();
  const DiskList members = entry.get_members();
  TableSet tables;
  tables.request_tables(round, members, {.first_index = first_index, .block_count = count});
  while (!round.get_pending_disks().empty() && !round.get_redirect()) {
    const bool has_quorum = tables.get_quorum(entry).has_read_quorum();
    const TimePoint deadline = has_quorum ? get_now() + kStragglerTimeout : TimePoint::max();
    if (!co_await round.wait_for_progress(deadline)) break;
  }
  if (!tables.get_quorum(entry).has_read_quorum()) {
    co_return std::unexpected(round.describe_failure());
  }
  const auto permits_read = [&](const Quorum& quorum, Version version) {
    return quorum.permits_read(version, view.is_known_saved(version));
  };
  HoleMap holes{std::vector(count, permits_read(tables.get_hole_quorum(entry), Version{})),
                std::vector(count, true), tables.get_tables().size() == entry.get_members().size()};
  const Version floor = tables.get_highest_floor();
  holes.saved_versions.resize(count);
  for (const auto& [disk, table] : tables.get_tables()) {
    holes.is_fenced |= table.response.is_fenced;
    holes.is_index_filling |= table.response.is_index_filling;
  }
  for (const uint32_t index : tables.get_written_or_promised_indices()) {
    const Quorum quorum = tables.get_quorum(entry, index);
    const Version version = quorum.get_highest_version();
    const bool is_zero = std::ranges::all_of(tables.get_tables(), [&](const auto& element) {
      const BlockInfo block = element.second.get_block(index);
      return block.version == version && block.state == BlockState::zero;
    });
    if (index - first_index < count) {
      holes.is_hole[index - first_index] = is_zero && permits_read(quorum, version);
      holes.is_unwritten[index - first_index] = false;
      if (quorum.has_all_answers() && quorum.is_saved(version) && (version != floor || !is_zero)) {
        holes.saved_versions[index - first_index] = version;
      }
    }
  }
  co_return holes;
}

}  // namespace evac
