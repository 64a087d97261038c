/* What a read can rely on if one member of three later serves the block alone; see README.md.
 *
 * OLD is acknowledged. A writer sends NEW in rounds, each of which starts once all three members
 * have the previous one, and can stop at any time. A read is atomic, and reaches neither the map
 * nor a member outside its quorum. */

#define ONE_ROUND 1
#define THREE_COPY_READ 2
#define COMMIT_MARK 3
#define INTENT_RECORD 4
#define TWO_VERSIONS 5

#ifndef DESIGN
#define DESIGN ONE_ROUND
#endif
#ifndef FAILURES
#define FAILURES 2
#endif
/* If 1, one member is the source of a repair while another is only offline. */
#ifndef REPAIRS_BESIDE_OUTAGE
#define REPAIRS_BESIDE_OUTAGE 0
#endif
#ifndef TAKEOVERS
#define TAKEOVERS 0
#endif
#ifndef PROPERTY
#define PROPERTY all_properties
#endif

mtype = { all_properties, no_stale_read, no_inversion, stable_block, quorum_serves, survivor_serves };

#define ROUND_COUNT (DESIGN == ONE_ROUND || DESIGN == THREE_COPY_READ -> 1 : 2)
/* The rounds in which a member stores NEW, and frees OLD. */
#define STORE_ROUND (DESIGN == INTENT_RECORD -> 2 : 1)
#define FREE_ROUND (DESIGN == TWO_VERSIONS -> 2 : STORE_ROUND)
/* The lowest rounds from which two members, and a sole survivor, choose NEW. */
#define QUORUM_ROUND (DESIGN == ONE_ROUND -> 1 : 2)
#ifndef SURVIVOR_ROUND
#define SURVIVOR_ROUND 1
#endif

#include "macros.pml"

#define OLD 1
#define NEW 2
/* A set has a bit for each member. */
#define ALL_MEMBERS 7
#define CONTAINS(set, disk) ((set) >> (disk) & 1)
#define COUNT_MEMBERS(set) (CONTAINS(set, 0) + CONTAINS(set, 1) + CONTAINS(set, 2))
#define ALL_HAVE_ROUND(round) (rounds[0] >= round && rounds[1] >= round && rounds[2] >= round)

/* For each member, the last round that it has stored, and the contents of its ballot or 0. */
byte rounds[3], ballots[3];
/* Those that have neither failed nor been replaced. */
byte members = ALL_MEMBERS;
bool is_acknowledged, is_taken_over;
byte last_result, owner_result;

hidden byte member, lowest_round, highest_round, ballot, result, quorum_size, has_contents;

inline read_block(quorum) {
  lowest_round = ROUND_COUNT; highest_round = 0; ballot = 0;
  quorum_size = COUNT_MEMBERS(quorum);
  for (member : 0 .. 2) {
    WHEN(CONTAINS(quorum, member),
         WHEN(rounds[member] < lowest_round, lowest_round = rounds[member]);
         WHEN(rounds[member] > highest_round, highest_round = rounds[member]);
         WHEN(ballots[member], ballot = ballots[member]))
  }
  if
  :: ballot -> result = ballot
  :: !ballot && quorum_size == 3 -> result = (highest_round >= STORE_ROUND -> NEW : OLD)
  :: !ballot && quorum_size == 2 -> result = (highest_round >= QUORUM_ROUND -> NEW : OLD)
  :: !ballot && quorum_size == 1 -> result = (highest_round >= SURVIVOR_ROUND -> NEW : OLD)
  fi;
  has_contents =
      ballot || (result == NEW -> highest_round >= STORE_ROUND : lowest_round < FREE_ROUND);
  CHECK(quorum_serves, has_contents || quorum_size == 1);
  CHECK(survivor_serves, has_contents || quorum_size > 1);
  WHEN(has_contents, return_result(quorum))
}

/* Writes `result` back. After a takeover the reader is the owner, and settles the block. */
inline return_result(holders) {
  CHECK(no_stale_read, result == NEW || !is_acknowledged);
  CHECK(no_inversion, result >= last_result);
  CHECK(stable_block, !owner_result || result == owner_result);
  REPORT_REACHED(last_result == NEW && !is_acknowledged && quorum_size == 1, survivor_read);
  REPORT_REACHED(owner_result && members != ALL_MEMBERS, owner_read_after_failure);
  last_result = result;
  WHEN(is_taken_over, owner_result = result);
  for (member : 0 .. 2) {
    WHEN(CONTAINS(holders, member),
         WHEN(result == NEW, rounds[member] = ROUND_COUNT);
         ballots[member] = owner_result)
  }
  skip
}

#define OTHER_MEMBERS (members & ~(1 << _pid))

active [3] proctype run_member() {
end:
  do
  :: d_step { CONTAINS(members, _pid) && !is_taken_over && rounds[_pid] < ROUND_COUNT &&
              ALL_HAVE_ROUND(rounds[_pid]) -> rounds[_pid]++ }
  :: d_step { COUNT_MEMBERS(OTHER_MEMBERS) >= 3 - FAILURES -> members = OTHER_MEMBERS }
  /* In these two steps, this member is offline. */
  :: d_step { COUNT_MEMBERS(OTHER_MEMBERS) == 2 -> read_block(OTHER_MEMBERS) }
  :: d_step { REPAIRS_BESIDE_OUTAGE && COUNT_MEMBERS(OTHER_MEMBERS) == 1 -> members = OTHER_MEMBERS }
  od
}

active proctype run_clients() {
end:
  do
  :: d_step { !is_taken_over && ALL_HAVE_ROUND(ROUND_COUNT) -> is_acknowledged = true }
  :: d_step { TAKEOVERS > 0 -> is_taken_over = true }
  :: d_step { members != 0 -> read_block(members) }
  od
}
