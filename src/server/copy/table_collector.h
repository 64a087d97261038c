#pragma once

#include "protocol/table_set.h"
#include "server/copy/synchronization_context.h"

namespace evac {

/// Asks the members of an extent for their version tables, which fences them; see "Witnesses" in
/// docs/design/synchronization.md.
class TableCollector {
 public:
  /// `context` must outlive this object. Unless `waits_for_stragglers`, sufficient responses wait
  /// only briefly for the others.
  TableCollector(const SynchronizationContext& context, bool waits_for_stragglers)
      : context_(context), waits_for_stragglers_(waits_for_stragglers) {}

  /// All three fail unless the responses suffice for a synchronization, and include the local one.
  Task<Result<void>> collect_summaries() { return collect_tables({.needs_range_digests = true}); }
  Task<Result<void>> collect_whole_tables();
  /// Follows collect_summaries. The tables can omit the ranges in which those were equal.
  Task<Result<void>> collect_differences();

  /// True if the members whose versions equal the local ones are sufficient by themselves.
  bool has_matching_digests() const;
  /// Returns true if the map now records every member without a table as lost.
  Task<bool> confirm_exhaustiveness();
  DiskList list_unresponsive_members() const;
  /// True if the last collection has not waited for the table of some member.
  bool has_skipped_member() const { return has_skipped_member_; }
  TableSet& get_tables() { return tables_; }

 private:
  Task<Result<void>> collect_tables(GetTableRequest request);
  bool has_sufficient_tables() const;
  bool can_relay_table(DiskId disk) const;
  Task<void> relay_table_requests(GetTableRequest request);

  const SynchronizationContext& context_;
  bool waits_for_stragglers_;
  bool has_skipped_member_ = false;
  TableSet tables_;
};

}  // namespace evac
