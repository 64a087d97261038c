/* The order between a request to a shared volume that its client abandons, and the write that the
 * client then sends through another gateway. The request has PART_COUNT parts, of which the later
 * write overlaps any one. Versions ascend in the order of their reservations, as reservation.pml
 * shows. The FIN of the closed connection arrives at any later time, or never. */

#ifndef PART_COUNT
#define PART_COUNT 3
#endif
/* How often a write fence overtakes a part, which then needs a new version. */
#ifndef REPETITIONS
#define REPETITIONS 2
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
  proof_after_reservation, proof_after_all_parts, proof_is_acknowledgement, proof_for_repetition
};
mtype:property = { all_properties, abandoned_write };

#define HAS_RULE(name) (REMOVED_RULE != name)
#include "macros.pml"

#define ALL_PARTS ((1 << PART_COUNT) - 1)

bool is_closed, has_fin_arrived, has_proof;
byte reservation, repetition_count;
/* Sets of parts. Those of the present round are pending until they are sent. */
byte pending = ALL_PARTS, reserved, overtaken;
byte version[PART_COUNT], later_version[PART_COUNT];

#define CAN_PROVE (reserved == pending || !HAS_RULE(proof_after_reservation) || \
  (reserved != 0 && !HAS_RULE(proof_after_all_parts)))
#define SEEMS_OPEN (!is_closed || (!has_fin_arrived && !HAS_RULE(proof_is_acknowledgement)))

active [PART_COUNT] proctype run_part() {
  byte part = 1 << _pid;
end:
  do
  :: d_step { pending & ~reserved & part -> reservation++; version[_pid] = reservation;
              reserved = reserved | part }
  :: d_step { has_proof && (reserved & part) ->
              CHECK(abandoned_write, later_version[_pid] == 0 || version[_pid] < later_version[_pid]);
              REPORT_REACHED(later_version[_pid] != 0, sent_after_later_write);
              REPORT_REACHED(repetition_count == REPETITIONS, sent_repetition);
              pending = pending & ~part; reserved = reserved & ~part }
  :: d_step { has_proof && (reserved & part) && repetition_count < REPETITIONS ->
              repetition_count++; overtaken = overtaken | part;
              pending = pending & ~part; reserved = reserved & ~part }
  :: d_step { is_closed && later_version[_pid] == 0 -> reservation++;
              later_version[_pid] = reservation }
  od
}

active proctype run_other_steps() {
end:
  do
  :: d_step { !has_proof && CAN_PROVE && SEEMS_OPEN -> has_proof = true }
  :: d_step { pending == 0 && overtaken != 0 -> pending = overtaken; overtaken = 0;
              has_proof = !HAS_RULE(proof_for_repetition) }
  :: d_step { !is_closed -> is_closed = true }
  :: d_step { is_closed && !has_fin_arrived -> has_fin_arrived = true }
  od
}
