/* A replica synchronizes because it is unverified, or because it is in `next`. */

byte synchronized_disks;  /* the members of `next` that reported completion to a controller */
hidden byte peer, verified_peers;

/* The answering disks that are no possible clones. */
#define RELIABLE_DISKS(answering, trusted) \
  ((answering) & ((trusted) | (HAS_RULE(clone_is_no_witness) -> ~RELOCATED_DISKS : 255)))

#define HAS_WITNESS(set, answering, trusted) \
  (((trusted) & (set)) != 0 || HAS_TWO(RELIABLE_DISKS(answering, trusted) & (set)) || \
   (RELIABLE_DISKS(answering, trusted) & (set)) != 0 && \
     (CONTAINS_ALL(answering, set) || !HAS_RULE(witness_is_verified)) || \
   COUNT_DISKS(set) == 2 && (!HAS_RULE(short_set_needs_witness) || \
                             CONTAINS_ALL(answering, set) && !HAS_RULE(short_set_awaits_acceptance)))

/* An operator can be mistaken about one of the disks that the map records as failed. */
#define CAN_BE_SERVED_ELSEWHERE(absent) \
  (HAS_TWO((absent) & ~failed_disks) || \
   HAS_RULE(assumed_failure_is_absence) && ((absent) & ~failed_disks) != 0 && \
   ((absent) & failed_disks & RUNNING_FAILED_DISK) != 0)

/* `retained` has the write sets of the one or two preceding epochs of the same transition. */
#define IS_SUFFICIENT(answering, trusted, E) \
  (HAS_TWO((trusted) & current_set[E]) || \
   CONTAINS_ALL(RELIABLE_DISKS(answering, trusted), current_set[E]) || \
   (!CAN_BE_SERVED_ELSEWHERE(current_set[E] & ~(answering)) || !HAS_RULE(one_absent_member)) && \
   HAS_WITNESS(current_set[E], answering, trusted) && \
   (HAS_WITNESS(write_set[E], answering, trusted) || !HAS_RULE(witness_for_next)) && \
   (!IS_MOVING(E) || !IS_MOVING((E) - 1) || !HAS_RULE(witness_for_retained) || \
    HAS_WITNESS(write_set[(E) - 1], answering, trusted) && \
    (!IS_MOVING((E) - 2) || HAS_WITNESS(write_set[(E) - 2], answering, trusted))))

inline start_synchronization(d, E) {
  advance_view(d, E);
  synchronization.target_set = BIT(d);
  synchronization.epoch = E
}

/* Start revisions pass in both directions. */
inline fetch_table(target, E, source) {
  advance_view(source, E);
  RAISE(peer_start[source], peer_start[target]);
  RAISE(peer_start[target], peer_start[source]);
  synchronization.answered = synchronization.answered | BIT(source);
  synchronization.verified = synchronization.verified | BIT(source) & ~unverified_disks;
  WHEN(HAS_RULE(copy_highest) || CONTAINS(current_set[E], source),
       RAISE(synchronization.highest_copy, stored_copy[source]))
}

inline complete_synchronization(d, E) {
  REPORT_REACHED(synchronization.highest_copy > stored_copy[d] &&
                 IS_FENCED(d, E, synchronization.highest_copy), fenced_copy);
  store_if_newer(d, synchronization.highest_copy);
  unverified_disks = unverified_disks & ~BIT(d);
  WHEN(E == map_epoch && E < LAST_EPOCH && !IS_MOVING(E + 1),
       synchronized_disks = synchronized_disks | BIT(d) & write_set[E]);
  end_synchronization()
}

#define CURRENT_ANSWER_COUNT(E) COUNT_DISKS(synchronization.answered & current_set[E])

inline accept_tables(d, E) {
  REPORT_REACHED(completed_value > 0 && CURRENT_ANSWER_COUNT(E) == 1, single_witness);
  REPORT_REACHED(completed_value > 0 && CURRENT_ANSWER_COUNT(E) == 2 &&
                 (synchronization.verified & current_set[E]) == 0, unverified_witnesses);
  synchronization.has_tables = true;
  synchronization.answered = 0;
  synchronization.verified = 0;
  WHEN(synchronization.highest_copy <= stored_copy[d], complete_synchronization(d, E))
}

#define NEEDS_SYNCHRONIZATION \
  (synchronization.target_set == 0 && E <= map_epoch && CAN_ANSWER(d, E) && \
   (CONTAINS(unverified_disks, d) || IS_MOVING(E) && CONTAINS(write_set[E], d)))
#define IS_RUNNING (synchronization.target_set == BIT(d) && synchronization.epoch == E)

#define CHOOSE_SOURCE(source) \
  if \
  :: source == d || !CAN_ANSWER(source, E) \
  :: else -> if :: sources = sources | BIT(source) :: skip fi \
  fi

/* The table request of a concurrent synchronization. */
#define PEER_REQUEST_STEP(source) \
  :: d_step { IS_RUNNING && CONTAINS(unverified_disks, source) && \
              peer_start[source] > peer_start[d] -> peer_start[d] = peer_start[source] }

byte sources;  /* 0 between steps */

proctype run_synchronizations(byte d; byte E) {
end:
  do
#if SPLIT_TABLES
  :: d_step { NEEDS_SYNCHRONIZATION -> start_synchronization(d, E); fetch_table(d, E, d) }
#define TABLE_STEP(source) \
  :: d_step { IS_RUNNING && !synchronization.has_tables && CAN_ANSWER(source, E) && \
              !CONTAINS(synchronization.answered, source) -> fetch_table(d, E, source) }
  TABLE_STEP(0) TABLE_STEP(1) TABLE_STEP(2) TABLE_STEP(3) TABLE_STEP(4)
  :: d_step { IS_RUNNING && IS_SUFFICIENT(synchronization.answered, synchronization.verified, E) ->
       accept_tables(d, E) }
#else
  :: atomic {
       NEEDS_SYNCHRONIZATION ->
       sources = BIT(d);
       CHOOSE_SOURCE(0); CHOOSE_SOURCE(1); CHOOSE_SOURCE(2); CHOOSE_SOURCE(3); CHOOSE_SOURCE(4);
       d_step {
         verified_peers = sources & ~unverified_disks;
         if
         :: IS_SUFFICIENT(sources, verified_peers, E) ->
            start_synchronization(d, E);
            for (peer : 0 .. DISK_COUNT - 1) {
              WHEN(CONTAINS(sources, peer), fetch_table(d, E, peer))
            }
            accept_tables(d, E)
         :: else
         fi;
         sources = 0
       }
     }
#endif
  :: d_step { IS_RUNNING && synchronization.has_tables -> complete_synchronization(d, E) }
  :: d_step { IS_RUNNING -> end_synchronization() }
#if RESTARTS > 0
  PEER_REQUEST_STEP(0) PEER_REQUEST_STEP(1) PEER_REQUEST_STEP(2) PEER_REQUEST_STEP(3)
  PEER_REQUEST_STEP(4)
#endif
  od
}
