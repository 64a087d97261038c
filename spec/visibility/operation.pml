/* Reads, writes, finality queries and ballots. An operation starts at any epoch up to the map's,
 * gets one answer in each step, and can be abandoned after any step. */

mtype:phase = { reading, writing, writing_back, querying, preparing, accepting };

typedef Operation {
  mtype:phase phase;  /* 0 if idle */
  byte epoch;
  byte generation;    /* of the session; for a read, the settled generation at its start */
  byte copy;          /* that it stores or queries */
  byte answered;
  byte verified;      /* the verified members of `current` among those */
  byte common_peer_start;
  byte copies[MAXIMUM_DISK_COUNT];
  byte revisions[MAXIMUM_DISK_COUNT];
  byte value_at_start /* for the properties only */
};
Operation operations[OPERATIONS];

/* Writes and ballots stay deliverable for ever. */
byte write_count, sent_writes[2];
byte ballot_count, ballot_versions[2], ballot_epochs[2], proposal_count, proposals[2];
byte proposal_epochs[2];

/* History. Any client can know of the last saved version and of the last decided ballot. */
byte completed_value;  /* the highest one that was acknowledged or returned */
bool is_decided;       /* the session has read `decided_value`, and not written since */
byte decided_value, saved_version, decided_version;

hidden byte other_disk;

#define OP operations[o]

inline discard_answer(o, d) {
  OP.answered = OP.answered & ~BIT(d);
  OP.verified = OP.verified & ~BIT(d);
  OP.copies[d] = 0;
  OP.revisions[d] = 0
}

inline enter_phase(o, P, C) {
  OP.copy = C;
  for (other_disk : 0 .. DISK_COUNT - 1) { discard_answer(o, other_disk) }
  OP.phase = P
}

inline end_operation(o) {
  enter_phase(o, 0, 0);
  OP.epoch = 0;
  OP.generation = 0;
  OP.common_peer_start = 0;
  OP.value_at_start = 0
}

inline start_operation(o, P, E, G, C) {
  OP.phase = P;
  OP.epoch = E;
  OP.generation = G;
  OP.copy = C;
  OP.value_at_start = (P == writing || P == writing_back -> 0 : completed_value)
}

#define IS_READ_QUORUM(answering, voters, E) \
  ((HAS_RULE(quorum_two_current) -> HAS_TWO((voters) & current_set[E]) \
                                  : ((voters) & current_set[E]) != 0) && \
   (!IS_MOVING(E) || HAS_TWO((answering) & write_set[E]) || !HAS_RULE(quorum_two_next)))
#define HAS_READ_QUORUM IS_READ_QUORUM(OP.answered, OP.verified, OP.epoch)

#define IS_SAVED(holders, E, all_rule) \
  ((HAS_TWO((holders) & current_set[E]) || !HAS_RULE(saved_on_two_current)) && \
   ((all_rule) -> CONTAINS_ALL(holders, write_set[E]) : HAS_TWO((holders) & write_set[E])))

/* `low_voters` are the voters with at most the selected version. */
#define REACHES_FLOOR(low_voters) \
  (HAS_RULE(quorum_two_current) -> HAS_TWO(low_voters) : (low_voters) != 0)
#define CAN_SELECT(d) \
  (CONTAINS(OP.answered, d) && HAS_READ_QUORUM && \
   REACHES_FLOOR(OP.verified & SELECT_DISKS(OP.copies, <= (OP.copies[d] | 3))))

/* A verified member of `current` that has been in every write set has every saved version. */
#define CAN_DISCARD_ABOVE(d) \
  (HAS_READ_QUORUM && CONTAINS(OP.answered & current_set[OP.epoch], d) && \
   (CONTAINS(OP.verified, d) || !HAS_RULE(discard_needs_verified)) && \
   (CONTAINS(common_set[OP.epoch], d) || !HAS_RULE(discard_needs_every_set)))

inline return_copy(o, C) {
  CHECK(no_stale_read, VALUE(C) >= OP.value_at_start);
  RAISE(completed_value, VALUE(C));
  WHEN(SPLIT_READS, RAISE(saved_version, VERSION(C)));
  REPORT_REACHED(VALUE(C) > 0 && COUNT_DISKS(write_set[OP.epoch]) == 2, short_set_read);
  end_operation(o)
}

/* From here on, only a write of generation `G` or later may change the value. */
inline decide_value(G, C) {
  WHEN(!is_decided && (write_count == 0 || GENERATION(sent_writes[write_count - 1]) < G),
       is_decided = true; decided_value = VALUE(C))
}

#define IS_STORING (OP.phase == writing || OP.phase == writing_back)
#define CAN_STORE(d) \
  (OP.phase == writing || HAS_RULE(fenced_needs_decision) \
     -> !IS_FENCED(d, OP.epoch, OP.copy) && (!IS_BALLOT(OP.copy) || !HAS_RULE(ballot_is_fenced)) \
      : COPY_AT(d, OP.epoch) <= OP.copy)
#define CONFIRMS_FINALITY(d) \
  (COPY_AT(d, OP.epoch) <= OP.copy && \
   (PROMISE_AT(d, OP.epoch) <= VERSION(stored_copy[d]) || !HAS_RULE(final_without_promise)) && \
   (!CONTAINS(synchronization.target_set, d) || view_epoch[d] < OP.epoch || \
    !HAS_RULE(final_without_synchronization)) && \
   (OP.answered == 0 || OP.common_peer_start == peer_start[d] || \
    !HAS_RULE(final_same_start_revision)))
#define GETS_ANSWER(d) \
  (OP.phase != 0 && !CONTAINS(OP.answered, d) && CAN_ANSWER(d, OP.epoch) && \
   (OP.phase == querying -> CONFIRMS_FINALITY(d) \
    : CONTAINS(current_set[OP.epoch] | write_set[OP.epoch], d) && \
      (OP.phase == reading || IS_STORING && CAN_STORE(d) || \
       OP.phase == preparing && CAN_PROMISE(d, OP.epoch, OP.copy) || \
       OP.phase == accepting && CAN_ACCEPT(d, OP.epoch, OP.copy))))

inline record_answer(o, d) {
  advance_view(d, OP.epoch);
  for (other_disk : 0 .. DISK_COUNT - 1) {
    WHEN(OP.revisions[other_disk] < peer_start[d] && HAS_RULE(answer_follows_restart),
         discard_answer(o, other_disk))
  }
  if
  :: IS_STORING || OP.phase == accepting ->
     RAISE(known_generation[d], GENERATION(OP.copy));
     store_if_newer(d, OP.copy)
  :: else ->
     WHEN(OP.phase != reading, RAISE(known_generation[d], OP.generation));
     OP.copies[d] = stored_copy[d];
     OP.verified = OP.verified | BIT(d) & current_set[OP.epoch] & ~unverified_disks
  fi;
  WHEN(OP.phase == preparing || OP.phase == accepting, RAISE(promise[d], VERSION(OP.copy)));
  WHEN(OP.phase == querying, OP.common_peer_start = peer_start[d]);
  OP.answered = OP.answered | BIT(d);
  OP.revisions[d] = map_revision
}

#define IS_SETTLED(C) \
  (VERSION(C) < WRITE_VERSION((HAS_RULE(settled_before_read) -> OP.generation \
                                                              : settled_generation), 0))

proctype serve_operation(byte o; byte d) {
end:
  do
  :: d_step { GETS_ANSWER(d) -> record_answer(o, d) }
  /* A ballot can propose, and a read can select, any version at or above the read floor. A
   * ballot for the writer of a failed write can also propose a lower one. */
  :: d_step { OP.phase == preparing && (CAN_SELECT(d) || CAN_DISCARD_ABOVE(d)) ->
       REPORT_REACHED(!CAN_SELECT(d), discarded_majority);
       enter_phase(o, accepting, OP.copy + VALUE(OP.copies[d]));
       proposals[proposal_count] = OP.copy;
       proposal_epochs[proposal_count] = OP.epoch;
       proposal_count++ }
#if SPLIT_READS
  :: d_step { OP.phase == reading && CAN_SELECT(d) && VERSION(OP.copies[d]) != saved_version ->
       OP.generation = 0; enter_phase(o, writing_back, OP.copies[d]) }
  :: d_step { OP.phase == reading && CAN_SELECT(d) &&
              (VERSION(OP.copies[d]) == saved_version || IS_SETTLED(OP.copies[d])) ->
       REPORT_REACHED(IS_SETTLED(OP.copies[d]), settled_read);
       WHEN(decided_version != 0 && VERSION(OP.copies[d]) == decided_version ||
            !HAS_RULE(saved_is_not_decided), decide_value(map_generation, OP.copies[d]));
       return_copy(o, OP.copies[d]) }
#endif
  od
}

#define FINAL_HOLDERS (OP.answered & SELECT_DISKS(OP.copies, == OP.copy))
#define IS_COMPLETE \
  (IS_STORING && IS_SAVED(OP.answered, OP.epoch, OP.phase == writing || HAS_RULE(saved_on_all)) || \
   OP.phase == writing_back && !HAS_RULE(saved_on_write_set) && \
     CONTAINS_ALL(OP.answered, current_set[OP.epoch]) || \
   OP.phase == accepting && IS_SAVED(OP.answered, OP.epoch, HAS_RULE(ballot_on_all)) || \
   OP.phase == querying && HAS_READ_QUORUM && \
     (OP.answered == member_set[OP.epoch] || !HAS_RULE(final_asks_all_members)) && \
     IS_SAVED(FINAL_HOLDERS, OP.epoch, HAS_RULE(final_on_all)))

inline complete_operation(o) {
  REPORT_REACHED(OP.phase == accepting && VALUE(OP.copy) < write_count, discarded_write);
  REPORT_REACHED(OP.phase == querying && OP.copy != 0, final_read);
  WHEN(!IS_STORING, decide_value(OP.generation, OP.copy));
#if SPLIT_READS
  WHEN(OP.phase == accepting && OP.generation == map_generation,
       RAISE(decided_version, VERSION(OP.copy)));
  /* The leader's sweep. */
  WHEN(OP.phase == querying && !IS_MOVING(OP.epoch) && OP.verified == current_set[OP.epoch],
       RAISE(settled_generation, OP.generation));
#endif
  return_copy(o, OP.copy)
}

proctype end_operations(byte o) {
end:
  do
  :: d_step { IS_COMPLETE -> complete_operation(o) }
  :: d_step { OP.phase != 0 -> end_operation(o) }
  od
}

/* Reduction: an operation that cannot complete has only the effects of delayed messages. */
#define CAN_START \
  (OP.phase == 0 && E <= map_epoch && \
   (HAS_TWO(ANSWERING_DISKS(E) & current_set[E]) || !HAS_RULE(saved_on_two_current) || \
    !HAS_RULE(quorum_two_current)))

#define QUERY_STEP(d) \
  :: d_step { map_generation > 0 && CONTAINS(current_set[E], d) && (SPLIT_READS || !is_decided) && \
              CAN_START && (E == map_epoch || entry_generation[E + 1] == map_generation || \
                            !HAS_RULE(final_entry_has_generation)) -> \
       start_operation(o, querying, E, map_generation, stored_copy[d]) }

/* The first ballot has the number 2, so that the second can be lower, equal or higher. */
#define NEW_BALLOT(number) BALLOT_VERSION(map_generation, number)
#define FOLLOWS_EPOCH_ORDER(number) \
  (E == ballot_epochs[0] || !HAS_RULE(ballot_above_earlier_epochs) || \
   (E > ballot_epochs[0] -> number > 2 : number < 2))
#define BALLOT_STEP(number) \
  :: d_step { map_generation > 0 && ballot_count < BALLOTS && CAN_START && \
              (ballot_count == 0 || ballot_versions[0] < NEW_BALLOT(0) \
                 -> number == 2 : FOLLOWS_EPOCH_ORDER(number)) -> \
       ballot_versions[ballot_count] = NEW_BALLOT(number); \
       ballot_epochs[ballot_count] = (BALLOTS > 1 -> E : 0); \
       ballot_count++; \
       start_operation(o, preparing, E, map_generation, MAKE_COPY(NEW_BALLOT(number), 0)) }

#define WRITE_BACK_STEP(d) \
  :: d_step { !SPLIT_READS && VALUE(stored_copy[d]) > completed_value && CAN_START && \
              CAN_ANSWER(d, E) && !LOSES_COPY(d, E) -> \
       start_operation(o, writing_back, E, 0, stored_copy[d]) }

/* Reduction: with every rule, a write and a write-back take the same steps. */
#define WRITE_PHASE \
  (HAS_RULE(saved_on_all) && HAS_RULE(saved_on_write_set) && HAS_RULE(fenced_needs_decision) \
     -> writing_back : writing)

proctype start_operations(byte o; byte E) {
end:
  do
  :: d_step { SPLIT_READS && CAN_START -> start_operation(o, reading, E, settled_generation, 0) }
  /* A short set acknowledges no write. */
  :: d_step { write_count > completed_value && COUNT_DISKS(write_set[E]) == 3 && CAN_START ->
       start_operation(o, WRITE_PHASE, E, 0, sent_writes[write_count - 1]) }
  WRITE_BACK_STEP(0) WRITE_BACK_STEP(1) WRITE_BACK_STEP(2) WRITE_BACK_STEP(3) WRITE_BACK_STEP(4)
#if TAKEOVERS > 0
  QUERY_STEP(0) QUERY_STEP(1) QUERY_STEP(2) QUERY_STEP(3) QUERY_STEP(4)
  BALLOT_STEP(1) BALLOT_STEP(2) BALLOT_STEP(3)
#endif
  od
}

#define DELAYED_STEPS(index) \
  :: d_step { sent_writes[index] > stored_copy[d] && E <= map_epoch && CAN_ANSWER(d, E) && \
              !IS_FENCED(d, E, sent_writes[index]) -> store_write(d, E, sent_writes[index]) } \
  :: d_step { proposals[index] > stored_copy[d] && proposal_epochs[index] == E && \
              CAN_ANSWER(d, E) && CAN_ACCEPT(d, E, proposals[index]) -> \
       store_ballot(d, E, proposals[index]) }

/* The writes and ballots whose senders have stopped waiting. */
proctype deliver_delayed_messages(byte d; byte E) {
end:
  do
  DELAYED_STEPS(0)
#if WRITES > 1 || BALLOTS > 1
  DELAYED_STEPS(1)
#endif
  od
}
