/* The versions of a shared volume, for one block. Up to two clients reserve versions concurrently,
 * one message at a time and from arbitrarily stale entries. A write that has its version can reach
 * any member at any later time, or never. Views lag, disks restart with a rollback, and the extent
 * moves from ABC to BCD and back. */

#ifndef WRITE_COUNT
#define WRITE_COUNT 2
#endif
#ifndef CLIENT_COUNT
#define CLIENT_COUNT 1
#endif
#ifndef MOVES
#define MOVES 0
#endif
#ifndef RESTARTS
#define RESTARTS 0
#endif
/* The last write is a trim. */
#ifndef TRIM
#define TRIM 0
#endif
/* The members start with a version whose revision the map has lost in a rollback. */
#ifndef MAP_ROLLBACK
#define MAP_ROLLBACK 0
#endif
#ifndef REMOVED_RULE
#define REMOVED_RULE no_rule
#endif
#ifndef PROPERTY
#define PROPERTY all_properties
#endif

/* README.md describes each rule. */
mtype:rule = {
  no_rule,
  reservation_recorded, reservation_two_current, reservation_two_next, reservation_one_epoch,
  reservation_confirmed, reservation_after_restart, reservation_after_epoch,
  reservation_above_stored, proposal_revision_exists, proposal_is_strict, counteroffer_recorded,
  counteroffer_has_issuer, trim_covers_holes
};
mtype:property = { all_properties, write_order, unique_version, trim_order };

#define HAS_RULE(name) (REMOVED_RULE != name)
#include "macros.pml"
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define BIT(d) (1 << (d))
#define CONTAINS(set, d) (((set) & BIT(d)) != 0)
#define HAS_TWO(set) (((set) & ((set) - 1)) != 0)

/* The odd epochs are transitions. */
#define ABC 7
#define BCD 14
#define CURRENT(e) ((e) == 2 || (e) == 3 -> BCD : ABC)
#define WRITE_SET(e) ((e) == 1 || (e) == 2 -> BCD : ABC)
#define MEMBERS(e) (CURRENT(e) | WRITE_SET(e))

/* A proposal has issuer 0, and a counteroffer the position of its disk among the members. */
#define ISSUER(d) (MEMBERS(disk_epoch[d]) == BCD -> d : d + 1)
#define VERSION(revision, counter) ((revision) * 256 + (counter) * 8)
#define ADVANCE(version, issuer) (((version) / 8 + 1) * 8 + (issuer))
#define INITIAL_VERSION (MAP_ROLLBACK * VERSION(9, 1))

byte revision, epoch, entry_revision[6], restart_count;

/* A reservation is valid from the first request of its process at its epoch. */
byte view[4], disk_epoch[4];
short stored[4] = INITIAL_VERSION, reservation[4];
bool is_valid[4];

mtype:phase = { idle, proposing, confirming };
mtype:phase phase[CLIENT_COUNT] = idle;
byte request_epoch[CLIENT_COUNT], responders[CLIENT_COUNT];
short request_version[CLIENT_COUNT], highest_response[CLIENT_COUNT];

/* `predecessor` is the highest version that had been sent when the client's write started. */
short sent[WRITE_COUNT], highest_sent = INITIAL_VERSION, predecessor[CLIENT_COUNT];
byte started_count, sent_count;
short trim_version, trim_predecessor;
bool is_trim_acknowledged;

hidden byte i, member;
hidden short response;

inline advance_view(d, target) {
  view[d] = MAX(view[d], target);
  do
  :: disk_epoch[d] < epoch && entry_revision[disk_epoch[d] + 1] <= view[d] ->
     disk_epoch[d]++;
     is_valid[d] = !HAS_RULE(reservation_after_epoch);
     WHEN(!CONTAINS(MEMBERS(disk_epoch[d]), d), stored[d] = 0; reservation[d] = 0)
  :: else -> break
  od;
  skip
}

#define LAST_REVISION (revision + !HAS_RULE(proposal_revision_exists))
#define PROPOSE(e, version) d_step { \
  phase[c] == idle && started_count < WRITE_COUNT && e <= epoch -> \
  started_count++; predecessor[c] = highest_sent; \
  phase[c] = proposing; request_epoch[c] = e; request_version[c] = version }
#define PROPOSE_AT(e) \
  PROPOSE(e, VERSION(0, 1)) :: PROPOSE(e, VERSION(LAST_REVISION, 1)) :: \
  PROPOSE(e, VERSION(LAST_REVISION, 5))

inline reserve_version(d) {
  WHEN(!is_valid[d],
       reservation[d] = MAX(reservation[d], VERSION(view[d], 0));
       WHEN(HAS_RULE(reservation_above_stored), reservation[d] = MAX(reservation[d], stored[d]));
       is_valid[d] = true);
  if
  :: phase[c] == confirming || request_version[c] > reservation[d] ||
     (!HAS_RULE(proposal_is_strict) && request_version[c] == reservation[d]) ->
     response = request_version[c];
     WHEN(HAS_RULE(reservation_recorded), reservation[d] = MAX(reservation[d], response))
  :: else ->
     response = ADVANCE(reservation[d], (HAS_RULE(counteroffer_has_issuer) -> ISSUER(d) : 1));
     WHEN(HAS_RULE(counteroffer_recorded), reservation[d] = response)
  fi;
  highest_response[c] = MAX(highest_response[c], response);
  responders[c] = responders[c] | BIT(d)
}

#define RESPOND(d) d_step { \
  phase[c] != idle && CONTAINS(MEMBERS(request_epoch[c]) & ~responders[c], d) && \
  (disk_epoch[d] <= request_epoch[c] || !HAS_RULE(reservation_one_epoch)) -> \
  advance_view(d, entry_revision[request_epoch[c]]); reserve_version(d) }

#define HAS_QUORUM (responders[c] != 0 && \
  (HAS_TWO(responders[c] & CURRENT(request_epoch[c])) || !HAS_RULE(reservation_two_current)) && \
  (HAS_TWO(responders[c] & WRITE_SET(request_epoch[c])) || request_epoch[c] % 2 == 0 || \
   !HAS_RULE(reservation_two_next)))

inline end_write() {
  phase[c] = idle; request_epoch[c] = 0; request_version[c] = 0; predecessor[c] = 0;
  responders[c] = 0; highest_response[c] = 0
}

#define IS_HOLE (stored[0] + stored[1] + stored[2] + stored[3] == 0)
inline send_write() {
  CHECK(write_order, highest_response[c] > predecessor[c]);
  for (i : 0 .. WRITE_COUNT - 1) { CHECK(unique_version, sent[i] != highest_response[c]) }
  REPORT_REACHED(phase[c] == confirming, confirmed_version);
  REPORT_REACHED(phase[c] == proposing && sent_count > 0, granted_proposal);
  REPORT_REACHED(request_epoch[c] < epoch, outdated_entry);
  REPORT_REACHED(request_epoch[c] == 2 * MOVES && restart_count == RESTARTS && sent_count > 0,
                 final_epoch_write);
  WHEN(TRIM && sent_count == WRITE_COUNT - 1,
       trim_version = highest_response[c]; trim_predecessor = predecessor[c];
       is_trim_acknowledged = !HAS_RULE(trim_covers_holes) && IS_HOLE);
  WHEN(!is_trim_acknowledged, sent[sent_count] = highest_response[c]);
  sent_count++;
  highest_sent = MAX(highest_sent, highest_response[c]);
  end_write()
}

active [CLIENT_COUNT] proctype run_client() {
  byte c = _pid;
end:
  do
  :: PROPOSE_AT(0) :: PROPOSE_AT(1) :: PROPOSE_AT(2) :: PROPOSE_AT(3) :: PROPOSE_AT(4)
  :: RESPOND(0) :: RESPOND(1) :: RESPOND(2) :: RESPOND(3)
  :: d_step {
       phase[c] != idle && HAS_QUORUM ->
       if
       :: highest_response[c] != request_version[c] && HAS_RULE(reservation_confirmed) ->
          phase[c] = confirming; request_version[c] = highest_response[c];
          responders[c] = 0; highest_response[c] = 0
       :: else -> send_write()
       fi
     }
  :: d_step { phase[c] != idle -> end_write() }
  od
}

/* Reduction: only a trim's check and a later first request read a stored version. */
#define IS_STORAGE_OBSERVED (TRIM || MOVES || RESTARTS)
#define DELIVER(d) d_step { \
  IS_STORAGE_OBSERVED && (TRIM || sent_count < WRITE_COUNT) && \
  CONTAINS(MEMBERS(disk_epoch[d]), d) && sent[n] > stored[d] && \
  (disk_epoch[d] == epoch || sent[n] < VERSION(entry_revision[disk_epoch[d] + 1], 0)) -> \
  stored[d] = sent[n]; \
  CHECK(trim_order, !is_trim_acknowledged || sent[n] > trim_predecessor) }

active [WRITE_COUNT] proctype deliver_write() {
  byte n = _pid - CLIENT_COUNT;
end:
  do
  :: DELIVER(0) :: DELIVER(1) :: DELIVER(2) :: DELIVER(3)
  od
}

#define RESTART(d, version) d_step { \
  restart_count < RESTARTS && CONTAINS(MEMBERS(disk_epoch[d]), d) -> \
  restart_count++; revision++; advance_view(d, revision); stored[d] = version; \
  reservation[d] = 0; is_valid[d] = !HAS_RULE(reservation_after_restart) }
#define RESTART_DISK(d) RESTART(d, stored[d]) :: RESTART(d, 0)

active proctype run_other_steps() {
end:
  do
  :: RESTART_DISK(0) :: RESTART_DISK(1) :: RESTART_DISK(2) :: RESTART_DISK(3)
  /* The synchronizations before a cutover fence the write set. They copy no reservation. */
  :: d_step {
       epoch < 2 * MOVES ->
       for (member : 0 .. 3) {
         WHEN(epoch % 2 == 1 && CONTAINS(WRITE_SET(epoch), member),
              advance_view(member, entry_revision[epoch]))
       }
       revision++; epoch++; entry_revision[epoch] = revision
     }
  /* A search with TRIM has no move or restart; protocol.pml shows that they keep a trim record. */
  :: d_step {
       trim_version != 0 && stored[0] >= trim_version && stored[1] >= trim_version &&
       stored[2] >= trim_version ->
       is_trim_acknowledged = true; REPORT_REACHED(true, acknowledged_trim)
     }
  od
}
