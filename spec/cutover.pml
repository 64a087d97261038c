/* The transaction that ends a move from ABC to TARGET. The leader builds it from a view that can
 * lag, and it commits at any later time. Meanwhile the map can record the failure of any disk. */

/* A bit for each disk, from 1 for A to 16 for E. */
#ifndef TARGET
#define TARGET 28
#endif
#ifndef REMOVED_RULE
#define REMOVED_RULE no_rule
#endif

/* README.md describes each rule. */
mtype:rule = {
  no_rule,
  cutover_refuses_failed_target, cutover_compares_disk_records, cutover_compares_old_members
};
mtype:property = { all_properties, recorded_copies };
#ifndef PROPERTY
#define PROPERTY all_properties
#endif

#define HAS_RULE(name) (REMOVED_RULE != name)
#include "macros.pml"

#define SOURCES 7
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define COMPARED \
  (!HAS_RULE(cutover_compares_disk_records) -> 0 : \
   (HAS_RULE(cutover_compares_old_members) -> TARGET : TARGET & ~SOURCES))

/* Sets of disks in the map. */
byte holders = SOURCES, failed;
/* The leader's view of `failed`, and the records that have changed since that view. */
byte viewed_failed, outdated;
/* The records that have changed since the view of the transaction in flight. */
byte conflicting;
bool is_submitted, is_cut_over;

inline change_record(disk) {
  outdated = outdated | disk;
  WHEN(is_submitted, conflicting = conflicting | disk)
}

proctype run_disk(byte disk) {
end:
  do
  :: atomic { !is_cut_over && (disk & TARGET & ~holders & ~failed) -> holders = holders | disk }
  :: atomic { !is_cut_over && !(disk & failed) -> failed = failed | disk; change_record(disk) }
  /* Any other change of its record, such as a health sample. */
  :: atomic { !is_cut_over -> change_record(disk) }
  od
}

active proctype run_leader() {
end:
  do
  :: atomic { viewed_failed = failed; outdated = 0 }
  :: atomic { !is_cut_over && !is_submitted && !(TARGET & ~holders) &&
              (!(TARGET & viewed_failed) || !HAS_RULE(cutover_refuses_failed_target)) ->
       is_submitted = true;
       conflicting = outdated }
  :: atomic { is_submitted && (conflicting & COMPARED) ->
       REPORT_REACHED(!(TARGET & failed), repeated_transaction);
       is_submitted = false;
       conflicting = 0 }
  :: atomic { is_submitted && !(conflicting & COMPARED) ->
       CHECK(recorded_copies, COUNT(TARGET & ~failed) == 3 || !(holders & ~TARGET & ~failed));
       REPORT_REACHED(failed, cutover_after_failure);
       is_submitted = false;
       is_cut_over = true }
  od
}

init {
  atomic { run run_disk(1); run run_disk(2); run run_disk(4); run run_disk(8); run run_disk(16) }
}
