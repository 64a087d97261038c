/* Scenario parameters (set with -D) and rule switches. */

#define ONE_WRITER 0
#define WRITER_CHANGE 1
#define READ_MODIFY_WRITE 2

/* At most 5. The first entry has current = ABC. */
#ifndef DISK_COUNT
#define DISK_COUNT 3
#endif

/* TARGET_n is `next` of the nth transition, or 0. It starts before or after the last cutover. */
#ifndef TARGET_1
#define TARGET_1 0
#endif
#ifndef TARGET_2
#define TARGET_2 0
#endif
#ifndef TARGET_3
#define TARGET_3 0
#endif

/* ONE_WRITER, WRITER_CHANGE or READ_MODIFY_WRITE. */
#ifndef VOLUME
#define VOLUME ONE_WRITER
#endif

/* 1 or 2. */
#ifndef WRITE_COUNT
#define WRITE_COUNT 1
#endif

/* Writes start only at the last epoch, and one read only at the first. */
#ifndef LATE_WRITES
#define LATE_WRITES 0
#endif

/* The second write is a trim. */
#ifndef TRIM
#define TRIM 0
#endif

/* A replica admits and completes a write in separate steps. */
#ifndef SPLIT_WRITES
#define SPLIT_WRITES 0
#endif

/* A client can offer an entry to a replica whose view lags. */
#ifndef OFFERS
#define OFFERS 0
#endif

/* A read fetches part of the block, and the whole block only for a write-back. Needs REDUCE=0. */
#ifndef PARTIAL_READS
#define PARTIAL_READS 0
#endif

/* With READ_MODIFY_WRITE, the second writer asks the whole write set for the highest version
 * instead of reading. visibility.pml has the other conditions of finality. */
#ifndef FINALITY_QUERY
#define FINALITY_QUERY 0
#endif

/* 0 disables the reductions that concern reads and synchronizations. */
#ifndef REDUCE
#define REDUCE 1
#endif

/* 0 restricts the verified members of `next` to synchronize in descending order. */
#ifndef ANY_ORDER
#define ANY_ORDER 0
#endif

/* Concurrent synchronizations. */
#ifndef SYNCHRONIZER_COUNT
#define SYNCHRONIZER_COUNT 1
#endif

/* Limits on the number of faults of each kind. A rollback includes its restart. */
#ifndef RESTARTS
#define RESTARTS 0
#endif
#ifndef COLD_STARTS
#define COLD_STARTS 0
#endif
#ifndef ROLLBACKS
#define ROLLBACKS 0
#endif
#ifndef FAILURES
#define FAILURES 0
#endif
#ifndef CORRUPTIONS
#define CORRUPTIONS 0
#endif
#ifndef STALLS
#define STALLS 0
#endif
#ifndef OUTAGES
#define OUTAGES 0
#endif

/* Disks fail only after an acknowledgement, and transitions follow all failures and rollbacks. */
#ifndef REPAIR_ONLY
#define REPAIR_ONLY 0
#endif

/* One step corrupts every copy, instead of one copy in each step. Needs CORRUPTIONS=3. */
#ifndef CORRUPTS_ALL
#define CORRUPTS_ALL 0
#endif

/* The disks on which that step is a read error that ends before its timeout. It then precedes the
 * first transition. */
#ifndef READ_ERROR_DISKS
#define READ_ERROR_DISKS 0
#endif

/* A name from the list of rules below. */
#ifndef REMOVED_RULE
#define REMOVED_RULE no_rule
#endif

/* Check only this property. */
#ifndef PROPERTY
#define PROPERTY all_properties
#endif

/* README.md describes each rule. */
mtype:rule = {
  no_rule,
  fence, wait_for_view, membership_from_map, free_after_cutover, durable_before_answer,
  read_epoch_recheck, table_waits_for_writes, write_if_newer, trim_keeps_version,
  corrupt_keeps_version,
  generation_in_version, generation_from_map, generation_from_requests, generation_from_versions,
  generation_recheck,
  write_all_three, write_two_current, write_one_epoch,
  read_verified_only, read_floor, read_one_epoch, write_back_whole_block,
  refetch_recounts_holders,
  query_all_write_set, query_waits_for_fenced_writes,
  expired_write_unacknowledged, query_waits_for_expired_writes,
  offer_above_view, offer_has_generation, offer_no_cutover, offer_keeps_majority,
  synchronize_all_next, cutover_same_epoch, retain_former_next,
  quorum_two_answers, quorum_verified_only, absence_is_recorded, copy_if_newer, copy_floor,
  unreadable_all_members, unreadable_all_copy_sets, lost_keeps_version, read_error_defers_loss,
  report_all_members, start_revision, start_unverified, peer_start_revision, own_start_revision
};
#define HAS_RULE(name) (REMOVED_RULE != name)

/* A proctype has one process for each combination of its indices (disk, epoch, round). Their _pid
 * values are consecutive, so division and remainder enumerate the combinations. */
#define DISK (_pid % DISK_COUNT)
