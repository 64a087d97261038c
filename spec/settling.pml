/* The takeover of one block, with a move and a restart; see README.md.
 *
 * The former writer's last write can reach any member that has not learned of the takeover. Two
 * operations run concurrently, one message at a time, and can stop after any of them. The first
 * slot settles, and the second runs the operations of SECOND_SLOT. Disk 3 replaces disk 0, and can
 * hold the last write from an earlier membership. */

mtype = {
  no_rule,
  fenced_write_back_refused, copy_needs_agreement, copy_rechecks_generation, ballot_needs_promise,
  promise_is_strict, promise_after_restart, ballot_above_earlier_epochs, proposal_includes_next,
  ballot_hides_no_version, decision_needs_all_or_ballot, rejoin_drops_block,
  union_copy_needs_ballot
};
mtype = { all_properties, no_inversion, decided_once };
mtype:kind = { reading, settling, copying };

#ifndef REMOVED_RULE
#define REMOVED_RULE no_rule
#endif
#ifndef PROPERTY
#define PROPERTY all_properties
#endif
/* In format 2, only the owner settles, with one version and without promises. */
#ifndef FORMAT
#define FORMAT 3
#endif
/* A sum of 1 (read), 2 (settle), 4 (synchronize), 8 (read after the cutover) and 16 (synchronize
 * under the union rule, with a failed member that returns). */
#ifndef SECOND_SLOT
#define SECOND_SLOT 7
#endif
#ifndef MOVES
#define MOVES 0
#endif
/* The epoch in which the first slot settles. */
#ifndef TAKEOVER_EPOCH
#define TAKEOVER_EPOCH MOVES
#endif
#ifndef RESTARTS
#define RESTARTS 0
#endif
#ifndef BALLOTS
#define BALLOTS 2
#endif

#define HAS_RULE(rule) (REMOVED_RULE != rule)
#define HAS_NEW_RULE(rule) (FORMAT == 3 && HAS_RULE(rule))
#define CHECK(property, condition) \
  assert((PROPERTY != all_properties && PROPERTY != property) || (condition))
#define WHEN(condition, action) if :: condition -> action :: else fi

/* A copy is twice its version, plus 1 if it has the contents of the last write. An answer is 0
 * until it arrives. */
#define EMPTY 2
#define ACKNOWLEDGED 4
#define LAST_WRITE 7
#define FIRST_BALLOT 4
#define VERSION(copy) ((copy) / 2)
#define IS_BALLOT(copy) (VERSION(copy) >= FIRST_BALLOT)

/* Epoch 1 is the transition. */
byte epoch, restart_count, highest_ballot = FIRST_BALLOT - 1, minimum_ballot = FIRST_BALLOT;
#define IN_CURRENT(d) (epoch == 2 -> (d) != 0 : (d) != 3)
#define IN_WRITE_SET(d) (epoch == 0 -> (d) != 3 : (d) != 0)
#define IS_MEMBER(d) (IN_CURRENT(d) || IN_WRITE_SET(d))

byte stored[4] = { ACKNOWLEDGED, ACKNOWLEDGED, ACKNOWLEDGED, LAST_WRITE };
/* A restarted disk refuses the ballots up to `start_ballot`. */
byte promise[4], start_ballot[4];
bool is_fenced[4];
/* Reduction: the members of `next` synchronize in descending order. */
byte synchronized_count;

typedef Operation {
  mtype:kind kind;
  byte answer[4], ballot, chosen, target;
  bool is_holder[4], follows_last_write
};
Operation operation[2];
#define SELF operation[_pid]

bool has_started, has_returned_last_write, has_discarded_last_write;
hidden byte disk, floor, next_floor;

#define COUNT(in_set, test) \
  ((in_set(0) && test(0)) + (in_set(1) && test(1)) + (in_set(2) && test(2)) + (in_set(3) && test(3)))
#define HAS_MAJORITIES(test) (COUNT(IN_CURRENT, test) >= 2 && COUNT(IN_WRITE_SET, test) >= 2)
#define HAS_ANSWER(d) (SELF.answer[d] != 0)
#define IS_HOLDER(d) SELF.is_holder[d]
#define IS_AT_MOST_DISK(d) (HAS_ANSWER(d) && SELF.answer[d] <= SELF.answer[disk])
#define IS_ABOVE_OR_SILENT(d) (!HAS_ANSWER(d) || SELF.answer[d] > SELF.chosen)
#define AGREES(d) \
  (SELF.answer[d] == SELF.chosen || \
   SELF.answer[d] > SELF.chosen && !(IS_BALLOT(SELF.answer[d]) && HAS_RULE(ballot_hides_no_version)))
#define IS_AGREED (COUNT(IN_CURRENT, IS_HOLDER) >= 2)

/* The second lowest answer of a set, or 0. */
#define FIND_FLOOR(in_set, result) \
  result = 0; \
  for (disk : 0 .. 3) { \
    WHEN(in_set(disk) && COUNT(in_set, IS_AT_MOST_DISK) >= 2 && \
         (result == 0 || SELF.answer[disk] < result), result = SELF.answer[disk]) \
  }

inline end_operation(slot) {
  operation[slot].kind = 0;
  operation[slot].ballot = 0;
  operation[slot].chosen = 0;
  operation[slot].target = 0;
  operation[slot].follows_last_write = false;
  for (disk : 0 .. 3) { operation[slot].answer[disk] = 0; operation[slot].is_holder[disk] = false }
}

inline choose_copy(copy) {
  SELF.chosen = copy;
  for (disk : 0 .. 3) { SELF.is_holder[disk] = AGREES(disk) }
}

inline clear_answers() { for (disk : 0 .. 3) { SELF.answer[disk] = 0 } }

inline store_copy(d) { WHEN(VERSION(stored[d]) < VERSION(SELF.chosen), stored[d] = SELF.chosen) }

#define IS_COLLECTING (SELF.kind != 0 && SELF.chosen == 0)
#define MAY_START(bit) \
  (SELF.kind == 0 && \
   (_pid == 0 -> bit == 2 && !has_started && epoch == TAKEOVER_EPOCH : SECOND_SLOT & bit))
#define MAY_PROMISE(d) \
  (SELF.ballot > start_ballot[d] && SELF.ballot > VERSION(stored[d]) && \
   SELF.ballot + !HAS_NEW_RULE(promise_is_strict) > promise[d])
#define MAY_STORE(d) \
  (!is_fenced[d] || IS_AGREED || VERSION(stored[d]) >= VERSION(SELF.chosen) || \
   promise[d] == VERSION(SELF.chosen) || \
   (SELF.kind == reading -> !HAS_NEW_RULE(fenced_write_back_refused) \
                         : !HAS_NEW_RULE(ballot_needs_promise)))
/* Outside a transition, the second lowest of two answers is the highest, as in the union rule. */
#define COPY_NEEDS_AGREEMENT \
  (epoch == 1 -> HAS_NEW_RULE(copy_needs_agreement) : HAS_NEW_RULE(union_copy_needs_ballot))
#define IS_SUPERSEDED(d) \
  (IS_BALLOT(stored[d]) && VERSION(stored[d]) > VERSION(SELF.chosen) && \
   HAS_RULE(ballot_hides_no_version))

#define DISK_STEPS(d) \
  :: d_step { MAY_START(4) && epoch == 1 && d == 3 - synchronized_count && d != 0 -> \
       SELF.kind = copying; SELF.target = d } \
  :: d_step { MAY_START(16) && epoch == 0 && IN_CURRENT(d) -> \
       SELF.kind = copying; SELF.target = d } \
  :: d_step { IS_COLLECTING && IS_MEMBER(d) && !HAS_ANSWER(d) && \
              (SELF.kind != copying || IN_CURRENT(d)) && \
              (SELF.kind != settling || MAY_PROMISE(d)) -> \
       SELF.answer[d] = stored[d]; \
       WHEN(SELF.kind == settling, is_fenced[d] = true; promise[d] = SELF.ballot) } \
  /* A read can choose any answer at or above its floor. */ \
  :: d_step { IS_COLLECTING && SELF.kind == reading && HAS_ANSWER(d) -> \
       FIND_FLOOR(IN_CURRENT, floor); \
       WHEN(floor != 0 && SELF.answer[d] >= floor, choose_copy(SELF.answer[d]); clear_answers()); \
       skip } \
  :: d_step { SELF.chosen != 0 && SELF.kind != copying && IS_MEMBER(d) && !IS_HOLDER(d) && \
              MAY_STORE(d) && !IS_SUPERSEDED(d) -> \
       store_copy(d); SELF.is_holder[d] = true }

#define SETTLE_STEP(number) \
  :: d_step { MAY_START(2) && number >= minimum_ballot && number < FIRST_BALLOT + BALLOTS && \
              (_pid == 0 || has_started) -> \
       has_started = true; SELF.kind = settling; SELF.ballot = number; \
       WHEN(highest_ballot < number, highest_ballot = number) }

active [2] proctype run_operations() {
end:
  do
  :: d_step { MAY_START(1) || MAY_START(8) && epoch == 2 ->
       SELF.kind = reading;
       SELF.follows_last_write = has_returned_last_write }
  SETTLE_STEP(4)
  SETTLE_STEP(5)
  SETTLE_STEP(6)
  DISK_STEPS(0)
  DISK_STEPS(1)
  DISK_STEPS(2)
  DISK_STEPS(3)
  :: d_step { IS_COLLECTING && SELF.kind == settling && HAS_MAJORITIES(HAS_ANSWER) ->
       FIND_FLOOR(IN_CURRENT, floor);
       FIND_FLOOR(IN_WRITE_SET, next_floor);
       WHEN(next_floor > floor && HAS_NEW_RULE(proposal_includes_next), floor = next_floor);
       choose_copy(floor);
       if
       :: HAS_MAJORITIES(IS_HOLDER) &&
          (COUNT(IS_MEMBER, IS_ABOVE_OR_SILENT) == 0 || !HAS_RULE(decision_needs_all_or_ballot))
       :: else -> choose_copy(2 * SELF.ballot + SELF.chosen % 2)
       fi;
       clear_answers();
       skip }
  /* A synchronization that may not copy the floor stops, and continues after a settling. */
  :: d_step { IS_COLLECTING && SELF.kind == copying && COUNT(IN_CURRENT, HAS_ANSWER) >= 2 ->
       FIND_FLOOR(IN_CURRENT, floor);
       choose_copy(floor);
       clear_answers();
       WHEN(is_fenced[SELF.target] && !IS_AGREED && stored[SELF.target] < floor &&
            COPY_NEEDS_AGREEMENT, end_operation(_pid));
       skip }
  :: d_step { SELF.kind == copying && SELF.chosen != 0 &&
              (!is_fenced[SELF.target] || IS_AGREED || stored[SELF.target] >= SELF.chosen ||
               !COPY_NEEDS_AGREEMENT || !HAS_RULE(copy_rechecks_generation)) ->
       store_copy(SELF.target);
       WHEN(epoch == 1, synchronized_count++);
       end_operation(_pid);
       skip }
  :: d_step { SELF.kind != copying && HAS_MAJORITIES(IS_HOLDER) ->
       CHECK(no_inversion, SELF.chosen % 2 || !SELF.follows_last_write);
       WHEN(SELF.chosen % 2, has_returned_last_write = true);
       WHEN(SELF.kind == settling && SELF.chosen % 2 == 0, has_discarded_last_write = true);
       CHECK(decided_once, !has_returned_last_write || !has_discarded_last_write);
       end_operation(_pid);
       skip }
  :: d_step { _pid == 1 && SELF.kind != 0 -> end_operation(_pid); skip }
  od
}

/* An epoch reaches all disks at once, and ends the operations of the previous one. */
inline advance_epoch() {
  epoch++;
  WHEN(HAS_NEW_RULE(ballot_above_earlier_epochs), minimum_ballot = highest_ballot + 1);
  end_operation(0);
  end_operation(1);
  skip
}

#define ENVIRONMENT_STEPS(d) \
  :: d_step { IS_MEMBER(d) && !is_fenced[d] && stored[d] < LAST_WRITE -> stored[d] = LAST_WRITE } \
  :: d_step { IS_MEMBER(d) && restart_count < RESTARTS && promise[d] != 0 -> \
       restart_count++; promise[d] = 0; \
       WHEN(HAS_RULE(promise_after_restart), start_ballot[d] = highest_ballot) }

/* Reduction: a member learns of the takeover as late as possible, which only permits more. */
active proctype run_environment() {
end:
  do
  ENVIRONMENT_STEPS(0)
  ENVIRONMENT_STEPS(1)
  ENVIRONMENT_STEPS(2)
  ENVIRONMENT_STEPS(3)
  :: d_step { MOVES && epoch == 0 ->
       WHEN(HAS_RULE(rejoin_drops_block), stored[3] = EMPTY);
       for (disk : 0 .. 3) { is_fenced[disk] = highest_ballot >= FIRST_BALLOT };
       advance_epoch() }
  :: d_step { epoch == 1 && synchronized_count == 3 ->
       stored[0] = EMPTY;
       promise[0] = 0;
       is_fenced[0] = false;
       advance_epoch() }
  od
}
