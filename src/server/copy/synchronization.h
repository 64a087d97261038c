#pragma once

#include "server/copy/block_copier.h"
#include "server/copy/copy_plan.h"
#include "server/copy/table_collector.h"

namespace evac {

/// One run of a SynchronizationJob, which orders the steps of docs/design/synchronization.md. It is
/// cancelled when the replica's epoch changes.
class Synchronization {
 public:
  Synchronization(SynchronizationContext context, bool waits_for_stragglers)
      : context_(std::move(context)), collector_(context_, waits_for_stragglers) {}

  Task<Result<void>> run();
  /// True if the run has not waited for the table of some member.
  bool has_skipped_member() const { return collector_.has_skipped_member(); }

 private:
  Task<Result<void>> copy_from_peers();
  Task<Result<void>> copy_missing_blocks(bool is_exhaustive);
  Result<std::vector<std::unique_ptr<BlockStore::Reservation>>> reserve_space();
  SpaceClass select_space_class() const;
  Task<Result<void>> resolve_unreadable_blocks();
  bool has_all_versions() const;
  Task<Result<void>> adopt_floor();
  void record_verification();
  Task<Result<void>> verify_copies();

  SynchronizationContext context_;
  TableCollector collector_;
  TableSet& tables_ = collector_.get_tables();
  BlockCopier copier_{context_.shard, context_.disk, context_.replica.extent, context_.observed,
                      context_.job};
  std::vector<MissingBlock> missing_blocks_;
  /// These are from the latest CopySpace.
  std::set<uint32_t> unverified_blocks_;
  Result<void> space_status_;
};

}  // namespace evac
