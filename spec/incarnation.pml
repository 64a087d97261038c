/* How a disk detects that it is an earlier image, which discard.pml assumes. The server can crash
 * between any two steps, and its requests can be delayed past the crash. */

#ifndef ROLLBACKS
#define ROLLBACKS 2
#endif
#ifndef REMOVED_RULE
#define REMOVED_RULE no_rule
#endif
#ifndef PROPERTY
#define PROPERTY all_properties
#endif

/* README.md describes each rule and property. */
mtype:rule = {
  no_rule,
  disk_before_map, random_incarnation_id, disk_keeps_proposals, renewal_compares_previous,
  mark_precedes_number, response_is_compared
};
mtype:property = { all_properties, image_is_detected, no_false_detection };

#define HAS_RULE(name) (REMOVED_RULE != name)
#include "macros.pml"

#define PROPOSAL_COUNT 5
#define CONTAINS(set, id) (((set) >> (id)) & 1)

typedef Disk {
  byte recorded_number;  /* the highest number that the disk has seen in the map */
  byte proposals;        /* the set of its ids above `recorded_number` */
  bool is_outdated;
  bool has_write = true  /* an unacknowledged write that no other member holds */
};
/* `memory` is the server's copy of `disk`, with the changes that are not durable yet. */
Disk disk, image, memory;
hidden Disk swapped;
hidden byte i, highest_number, is_known;
bool has_image;

/* Id 0 stands for no incarnation. */
byte proposal_number[PROPOSAL_COUNT + 1];
byte previous_id[PROPOSAL_COUNT + 1];
byte last_id, map_id, requests_in_flight;

bool is_running;
/* The opening or a reversion awaits a proposal, or the commit of one. */
bool needs_proposal, awaits_commit;
byte observed_id, pending_id;
bool is_discarded;
byte rollback_count;

inline copy_disk(target, source) {
  target.recorded_number = source.recorded_number; target.proposals = source.proposals;
  target.is_outdated = source.is_outdated; target.has_write = source.has_write
}

inline find_highest_number() {
  highest_number = memory.recorded_number;
  for (i : 1 .. PROPOSAL_COUNT) {
    WHEN(CONTAINS(memory.proposals, i), highest_number = MAX(highest_number, proposal_number[i]))
  }
  skip
}

/* Sets `is_known`. */
inline compare_incarnation() {
  observed_id = map_id;
  find_highest_number();
  is_known = proposal_number[map_id] <= memory.recorded_number ||
             (HAS_RULE(random_incarnation_id) -> CONTAINS(memory.proposals, map_id)
                                              : proposal_number[map_id] <= highest_number);
  CHECK(no_false_detection, is_known || rollback_count > 0);
  memory.is_outdated = memory.is_outdated || !is_known;
  memory.recorded_number = MAX(memory.recorded_number, proposal_number[map_id]);
  for (i : 1 .. PROPOSAL_COUNT) {
    WHEN(proposal_number[i] <= memory.recorded_number,
         memory.proposals = memory.proposals & ~(1 << i))
  }
  skip
}

inline commit_journal() {
  disk.recorded_number = memory.recorded_number; disk.proposals = memory.proposals;
  WHEN(HAS_RULE(mark_precedes_number), disk.is_outdated = memory.is_outdated)
}

inline stop_server() {
  is_running = false; needs_proposal = false; awaits_commit = false;
  observed_id = 0; pending_id = 0; copy_disk(memory, disk)
}

inline send_proposal() {
  previous_id[pending_id] = observed_id;
  requests_in_flight = requests_in_flight | 1 << pending_id
}

inline propose_incarnation() {
  find_highest_number();
  last_id++; pending_id = last_id; proposal_number[last_id] = highest_number + 1;
  memory.proposals = (HAS_RULE(disk_keeps_proposals) -> memory.proposals : 0) | 1 << last_id;
  WHEN(HAS_RULE(disk_before_map), commit_journal());
  awaits_commit = needs_proposal; needs_proposal = false;
  send_proposal()
}

inline receive_response() {
  compare_incarnation();
  if
  :: !is_known && HAS_RULE(response_is_compared) ->
     REPORT_REACHED(true, late_detection);
     commit_journal(); stop_server()
  :: else ->
     WHEN(!is_known, memory.is_outdated = disk.is_outdated);
     if
     :: map_id == pending_id -> pending_id = 0; awaits_commit = false
     :: else -> send_proposal()
     fi
  fi
}

#define COMMIT_STEP(id) \
  :: d_step { CONTAINS(requests_in_flight, id) && \
              (HAS_RULE(renewal_compares_previous) -> previous_id[id] == map_id \
                                                   : proposal_number[id] > proposal_number[map_id]) -> \
       requests_in_flight = requests_in_flight & ~(1 << id); map_id = id }

#define IS_RENEWED (is_running && !needs_proposal && !awaits_commit)

active proctype run_server() {
end:
  do
  :: d_step { !is_running -> is_running = true; needs_proposal = true; compare_incarnation() }
  /* A controller of release 0.4 registers the disk, and reports no incarnation. */
  :: d_step { !is_running -> is_running = true; needs_proposal = true }
  /* Without `needs_proposal`, it is a periodic renewal. */
  :: d_step { is_running && pending_id == 0 && last_id < PROPOSAL_COUNT -> propose_incarnation() }
  COMMIT_STEP(1) COMMIT_STEP(2) COMMIT_STEP(3) COMMIT_STEP(4) COMMIT_STEP(5)
  :: d_step { pending_id != 0 -> receive_response() }
  :: d_step { IS_RENEWED && !disk.has_write -> is_discarded = true }
  :: d_step { IS_RENEWED && is_discarded && disk.has_write ->
       REPORT_REACHED(memory.is_outdated, detected_image);
       CHECK(image_is_detected, memory.is_outdated) }
  /* A reversion; for an outdated disk, the one that precedes the end of its mark. */
  :: d_step { is_running && disk.has_write ->
       disk.has_write = false; memory.has_write = false; needs_proposal = true }
  :: d_step { IS_RENEWED && !disk.has_write -> disk.is_outdated = false; memory.is_outdated = false }
  :: d_step { is_running -> stop_server() }
  :: d_step { rollback_count < ROLLBACKS -> copy_disk(image, disk); has_image = true }
  /* The write can also be absent from the first state of the disk. */
  :: d_step { last_id == 0 && has_image -> image.has_write = false }
  :: d_step { has_image && rollback_count < ROLLBACKS ->
       rollback_count++;
       copy_disk(swapped, image); copy_disk(image, disk); copy_disk(disk, swapped); stop_server() }
  od
}
