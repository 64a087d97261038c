/* The confirmation of a restored map, for one block on seven servers. etcd is imaged while the block
 * is on servers 0 to 2. The block can then move to any three servers, and be overwritten. After a
 * stop of all processes and the restore of the image, any servers start, in any order. */

/* A bit for each server that was added after the image, so that the restored map lacks it. */
#ifndef ADDED
#define ADDED 0
#endif
#ifndef REMOVED_RULE
#define REMOVED_RULE no_rule
#endif

/* README.md describes each rule. */
mtype:rule = {
  no_rule,
  at_most_two_silent, one_exempt_rack, write_set_spans_racks, write_follows_position,
  loaded_leader_confirms_nothing, no_silent_server_beside_rack
};
mtype:property = { all_properties, no_restored_read };
#ifndef PROPERTY
#define PROPERTY all_properties
#endif

#define HAS_RULE(name) (REMOVED_RULE != name)
#include "macros.pml"

/* Sets of servers. The racks are {0}, {1}, {2, 3} and {4, 5, 6}. */
#define ALL 127
#define IMAGED_MEMBERS 7
#define SMALL_RACK 12
#define LARGE_RACK 112
#define COUNT(set) \
  (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1) + \
   ((set) >> 5 & 1) + ((set) >> 6 & 1))

byte members = IMAGED_MEMBERS;
/* The servers whose stored position is later than the image, and those with the later write. */
byte advanced, holders;
byte reported;
bool is_restored, is_rollback_detected, is_confirmed;

#define SILENT (ALL & ~ADDED & ~reported)
#define EXEMPT_COUNT \
  (HAS_RULE(one_exempt_rack) -> MAX(MAX(COUNT(SILENT & SMALL_RACK), COUNT(SILENT & LARGE_RACK)), 1) \
                              : COUNT(SILENT & (SMALL_RACK | LARGE_RACK)))
#define HAS_MAJORITY (COUNT(reported) > COUNT(SILENT))
/* is_history_confirmed, or the leader's record in the image, which was confirmed at its time. */
#define CAN_CONFIRM \
  (!HAS_RULE(loaded_leader_confirms_nothing) || \
   (COUNT(SILENT) < (HAS_RULE(at_most_two_silent) -> 3 : 4) -> COUNT(reported) >= COUNT(SILENT) : \
    HAS_MAJORITY && COUNT(SILENT) - EXEMPT_COUNT <= (HAS_RULE(no_silent_server_beside_rack) -> 0 : 1)))

proctype run_server(byte server) {
end:
  do
  :: atomic { !is_restored && !(server & advanced) -> advanced = advanced | server }
  :: atomic { !is_restored && (server & members & ~holders) &&
              (members == IMAGED_MEMBERS || (server & advanced) || !HAS_RULE(write_follows_position)) ->
       holders = holders | server }
  :: atomic { is_restored && !is_rollback_detected && !(server & (reported | ADDED)) ->
       if
       :: server & advanced -> is_rollback_detected = true; REPORT_REACHED(true, detected_rollback)
       :: else -> reported = reported | server
       fi }
  od
}

init {
  atomic {
    select(members : 1 .. ALL);
    if
    :: COUNT(members) != 3 || (members == LARGE_RACK && HAS_RULE(write_set_spans_racks)) ->
       members = IMAGED_MEMBERS
    :: else
    fi;
    run run_server(1); run run_server(2); run run_server(4); run run_server(8);
    run run_server(16); run run_server(32); run run_server(64)
  }
  is_restored = true;
end:
  do
  :: atomic { !is_confirmed && !is_rollback_detected && CAN_CONFIRM ->
       REPORT_REACHED(SILENT == LARGE_RACK, confirmed_without_a_rack);
       is_confirmed = true }
  /* A read quorum of the image's entry, after the write was acknowledged. */
  :: atomic { is_confirmed && !is_rollback_detected && holders == members ->
       REPORT_REACHED(COUNT(reported & IMAGED_MEMBERS) >= 2, restored_read);
       CHECK(no_restored_read, COUNT(reported & IMAGED_MEMBERS & ~holders) < 2) }
  od
}
