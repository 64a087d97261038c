/* Scenario parameters (set with -D) and rule switches. */

/* At most 5. The first entry has current = ABC. */
#ifndef DISK_COUNT
#define DISK_COUNT 3
#endif

/* COMMIT_n is the nth change of the entry: a new `next`, CUTOVER, or 0. AB is a short set. */
#define CUTOVER 32
#ifndef COMMIT_1
#define COMMIT_1 0
#endif
#ifndef COMMIT_2
#define COMMIT_2 0
#endif
#ifndef COMMIT_3
#define COMMIT_3 0
#endif
#define LAST_EPOCH ((COMMIT_1 != 0) + (COMMIT_2 != 0) + (COMMIT_3 != 0))

/* Limits, each at most 2. */
#ifndef WRITES
#define WRITES 1
#endif
#ifndef TAKEOVERS
#define TAKEOVERS 1
#endif
#ifndef BALLOTS
#define BALLOTS 1
#endif
/* Concurrent operations of clients. */
#ifndef OPERATIONS
#define OPERATIONS 1
#endif

/* Operations use only the epochs of this bit mask. Abandoned writes use all. */
#ifndef OPERATION_EPOCHS
#define OPERATION_EPOCHS 15
#endif

/* A restart affects one of RESTARTED_DISKS, or all of them. It can include a rollback. */
#ifndef RESTARTS
#define RESTARTS 0
#endif
#ifndef RESTARTED_DISKS
#define RESTARTED_DISKS 31
#endif
#ifndef ROLLBACKS
#define ROLLBACKS 1
#endif
/* Each restart of these disks is on another server, so they can be clones. */
#ifndef RELOCATED_DISKS
#define RELOCATED_DISKS 0
#endif
/* No restart precedes the commit of this epoch. */
#ifndef RESTART_EPOCH
#define RESTART_EPOCH 0
#endif

/* These disks become `failed` before the first commit, and answer again after a restart. */
#ifndef FAILED_DISKS
#define FAILED_DISKS 0
#endif
/* One of them is only partitioned, and goes on answering. */
#ifndef RUNNING_FAILED_DISK
#define RUNNING_FAILED_DISK 0
#endif

/* 0: a read writes back any member's version, and the invariant covers its selection.
 * 1: it collects its answers one at a time, and can use a version that is known to be saved. */
#ifndef SPLIT_READS
#define SPLIT_READS 0
#endif
/* 0: a synchronization gets all its tables in one step. It always copies in a later one. */
#ifndef SPLIT_TABLES
#define SPLIT_TABLES 0
#endif

#ifndef REMOVED_RULE
#define REMOVED_RULE no_rule
#endif
#ifndef PROPERTY
#define PROPERTY all_properties
#endif

mtype:property = { all_properties, no_stale_read, stable_block };

/* README.md describes each rule. */
mtype:rule = {
  no_rule,
  saved_on_all, saved_on_write_set, saved_on_two_current, quorum_two_current, quorum_two_next,
  answer_follows_restart, settled_before_read, saved_is_not_decided, fenced_needs_decision,
  ballot_is_fenced, ballot_on_all, ballot_needs_promise, promise_is_strict, promise_after_restart,
  ballot_above_earlier_epochs, discard_needs_verified, discard_needs_every_set,
  final_on_all, final_asks_all_members, final_entry_has_generation, final_without_promise,
  final_without_synchronization, final_same_start_revision,
  short_set_needs_witness, witness_for_next, witness_for_retained, witness_is_verified,
  clone_is_no_witness, short_set_awaits_acceptance, one_absent_member, assumed_failure_is_absence,
  copy_highest, data_keyed_by_join, rollback_keeps_join
};
#define HAS_RULE(name) (REMOVED_RULE != name)
