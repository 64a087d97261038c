/* A rebuild takes in a write that an earlier one has missed. Disks 0 to 2 are `current` and lack the
 * write, and disks 3 to 5 have acknowledged it. The rebuild has read disk 3 alone. Disks 3 to 5 then
 * stop, return and are destroyed in any order. */

#ifndef REMOVED_RULE
#define REMOVED_RULE no_rule
#endif

/* README.md describes each rule. */
mtype:rule = {
  no_rule,
  merged_set_omits_current, current_witnesses_no_merged_set, absent_holders_are_members
};
mtype:property = { all_properties, no_outdated_replica, no_freed_write };
#ifndef PROPERTY
#define PROPERTY all_properties
#endif

#define HAS_RULE(name) (REMOVED_RULE != name)
#include "macros.pml"

/* Sets of disks. Disks 6 and 7 are removed ones, which fill a copy set. */
#define CURRENT 7
#define HOLDERS 56
#define READ_HOLDER 8
#define FILLERS 192
#define MERGED_SET \
  (!HAS_RULE(merged_set_omits_current) -> READ_HOLDER | 3 : \
   (HAS_RULE(absent_holders_are_members) -> HOLDERS : READ_HOLDER | FILLERS))
#define HAS_TWO(set) (((set) & ((set) - 1)) != 0)

byte online = CURRENT | READ_HOLDER, failed = FILLERS;
byte has_write = HOLDERS, verified;
bool is_cut_over;

#define MEMBERS (is_cut_over -> CURRENT : CURRENT | MERGED_SET)
#define RESPONDING (MERGED_SET & online)
/* SynchronizationQuorum::has_witness for the merged set. All of `current` respond. */
#define HAS_WITNESS \
  (HAS_TWO(RESPONDING) || !HAS_RULE(current_witnesses_no_merged_set) || \
   (RESPONDING != 0 && (MERGED_SET & ~online & ~failed) == 0))

proctype run_member(byte disk) {
end:
  atomic { HAS_TWO(verified) || HAS_WITNESS ->
    WHEN(has_write & online & MEMBERS, has_write = has_write | disk);
    verified = verified | disk;
    REPORT_REACHED(failed & READ_HOLDER, merged_without_read_holder);
    CHECK(no_outdated_replica, has_write & disk) }
}

proctype run_holder(byte disk) {
end:
  do
  :: atomic { !(disk & failed) -> online = online ^ disk }
  :: atomic { !(disk & failed) ->
       failed = failed | disk; online = online & ~disk; has_write = has_write & ~disk }
  /* The entry's origin includes the writes of all three holders. */
  :: atomic { (disk & online & has_write & ~MEMBERS) ->
       has_write = has_write & ~disk;
       CHECK(no_freed_write, has_write != 0) }
  od
}

init {
  atomic {
    run run_member(1); run run_member(2); run run_member(4);
    run run_holder(8); run run_holder(16); run run_holder(32)
  }
end:
  atomic { verified == CURRENT -> is_cut_over = true; REPORT_REACHED(true, merged) }
}
