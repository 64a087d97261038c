/* A replica synchronizes because it is unverified, or because it is in `next`. */

#define REQUIRED_DISKS(E) \
  (entry[E].next & (HAS_RULE(synchronize_all_next) -> 255 : ~entry[E].current))
#define PENDING_DISKS (REQUIRED_DISKS(map_epoch) & ~synchronized_disks)

#define QUORUM_VOTERS(r) COUNTED_CURRENT(r, quorum_verified_only)
#define HAS_QUORUM(r) \
  (HAS_TWO(QUORUM_VOTERS(r)) || (!HAS_RULE(quorum_two_answers) && QUORUM_VOTERS(r) != 0))

#define MISSING(r, set) ((set) & ~rounds[r].answered)
/* visibility.pml shows why each condition on the witnesses is necessary. */
#define HAS_WITNESS(r, set) \
  ((set) == 0 || (rounds[r].verified & (set)) != 0 || HAS_TWO(rounds[r].answered & (set)) || \
   (rounds[r].answered & (set)) != 0 && CONTAINS_ALL(failed_disks, MISSING(r, set)))
#define HAS_WITNESSES(r) \
  (HAS_WITNESS(r, CURRENT(r)) && HAS_WITNESS(r, NEXT(r)) && \
   HAS_WITNESS(r, entry[rounds[r].epoch].retained[0]) && \
   HAS_WITNESS(r, entry[rounds[r].epoch].retained[1]) && \
   !HAS_TWO(MISSING(r, CURRENT(r)) & ~failed_disks) && \
   (CONTAINS_ALL(failed_disks | offline_disks, MISSING(r, MEMBERS(rounds[r].epoch))) || \
    !HAS_RULE(absence_is_recorded)))

#define IS_READABLE(r, d) \
  (!CONTAINS(failed_disks | corrupt_disks, d) && stored_version[d] >= rounds[r].versions[d])
#define IS_BETTER_SOURCE(r, V, d) (rounds[r].versions[d] > (V) && IS_READABLE(r, d))
#define IS_HIGHEST_READABLE(r, V) \
  (!(IS_BETTER_SOURCE(r, V, 0) || IS_BETTER_SOURCE(r, V, 1) || IS_BETTER_SOURCE(r, V, 2) || \
     IS_BETTER_SOURCE(r, V, 3) || IS_BETTER_SOURCE(r, V, 4)))
#define IS_EXHAUSTIVE(r) \
  (CONTAINS_ALL(failed_disks, MISSING(r, MEMBERS(rounds[r].epoch))) || \
   !HAS_RULE(unreadable_all_members))
/* `set` has saved no version above those that the disks of `low` reported. */
#define BOUNDS_SET(r, low, set) \
  ((set) == 0 || ((low) & (set)) != 0 && \
   (HAS_TWO((low) & (set)) || ((low) & (set) & rounds[r].verified) != 0 || \
    !HAS_TWO(rounds[r].answered & (set))))
#define BOUNDS_COPY_SETS(r, low) \
  (BOUNDS_SET(r, low, CURRENT(r)) && \
   (!HAS_RULE(unreadable_all_copy_sets) || \
    BOUNDS_SET(r, low, NEXT(r)) && BOUNDS_SET(r, low, entry[rounds[r].epoch].retained[0]) && \
    BOUNDS_SET(r, low, entry[rounds[r].epoch].retained[1])))
#if CORRUPTIONS > 0
#define REACHES_EXHAUSTIVE_FLOOR(r, V) (IS_EXHAUSTIVE(r) && BOUNDS_COPY_SETS(r, AT_OR_BELOW(r, V)))
#else
#define REACHES_EXHAUSTIVE_FLOOR(r, V) false
#endif
#define REACHES_COPY_FLOOR(r, V) \
  (REACHES_FLOOR(r, V, QUORUM_VOTERS(r)) || REACHES_EXHAUSTIVE_FLOOR(r, V))
#define IS_SUFFICIENT(r, V) \
  (AT_OR_BELOW(r, V) == rounds[r].answered || \
   (IS_HIGHEST_READABLE(r, V) && (REACHES_COPY_FLOOR(r, V) || !HAS_RULE(copy_floor))))

/* With the rule, an expired write has left `admitted`. */
#define UNAWAITED_DISKS (HAS_RULE(expired_write_unacknowledged) -> 0 : stalled_disks)
#define HAS_EARLIER_WRITE(client, d, E) \
  (IS_UPDATE(client) && CONTAINS(rounds[client].admitted & ~UNAWAITED_DISKS, d) && \
   rounds[client].epoch < (E))
/* Reduction: a table beyond a quorum can only raise the copied version, as a delayed write does.
 * With one fault, and two verified members in `current`, the witnesses include a quorum. */
#define CAN_LOSE_QUORUM (COLD_STARTS > 0 || RESTARTS + ROLLBACKS + FAILURES + OUTAGES > 1)
#define IS_TABLE_USEFUL(r, d) \
  (!REDUCE || CORRUPTIONS > 0 || \
   (!HAS_QUORUM(r) && \
    (CONTAINS(CURRENT(r) & verified_disks, d) || !HAS_RULE(quorum_verified_only) || \
     !HAS_RULE(absence_is_recorded) || CAN_LOSE_QUORUM)))
#define CAN_RETURN_TABLE(r, d) \
  (CONTAINS(MISSING(r, MEMBERS(rounds[r].epoch)), d) && IS_TABLE_USEFUL(r, d) && \
   ACCEPTS_EPOCH(d, rounds[r].epoch) && \
   (!HAS_RULE(table_waits_for_writes) || \
    !(HAS_EARLIER_WRITE(0, d, rounds[r].epoch) || \
      HAS_EARLIER_WRITE(CLIENT_COUNT - 1, d, rounds[r].epoch))))

inline start_synchronization(r, d) {
  WHEN(HAS_RULE(offer_no_cutover) || !HAS_OFFER(d, map_epoch), advance_view(d, map_epoch));
  rounds[r].phase = synchronizing;
  rounds[r].subject = d;
  rounds[r].epoch = map_epoch
}

inline mark_verified(r) {
  verified_disks = verified_disks | BIT(rounds[r].subject);
  rolled_back_disks = rolled_back_disks & ~BIT(rounds[r].subject)
}

inline complete_synchronization(r) {
  mark_verified(r);
  WHEN(rounds[r].epoch == map_epoch,
       synchronized_disks = synchronized_disks | BIT(rounds[r].subject) & NEXT(r));
  end_round(r)
}

inline copy_block(r, source) {
  rounds[r].version = rounds[r].versions[source];
  REPORT_REACHED(rounds[r].version > 0 && HAS_QUORUM(r), quorum_copy);
  REPORT_REACHED(rounds[r].version > 0 && !HAS_QUORUM(r), witness_copy);
  REPORT_REACHED(AT_OR_BELOW(r, rounds[r].version) != rounds[r].answered, lower_version_copy);
  store_version(rounds[r].subject, rounds[r].version, HAS_RULE(copy_if_newer));
  complete_synchronization(r)
}

/* The bounds of the searches leave one version, so it is lost if no table shows it intact. */
#define IS_LOST(r, d) \
  ((HAS_QUORUM(r) || HAS_WITNESSES(r)) && IS_EXHAUSTIVE(r) && CONTAINS(rounds[r].corrupt, d) && \
   CONTAINS_ALL(rounds[r].corrupt | AT_OR_BELOW(r, 0), rounds[r].answered) && \
   !REACHES_COPY_FLOOR(r, 0))

inline store_lost_block(r, source) {
  REPORT_REACHED(true, lost_block);
  if
  :: HAS_RULE(lost_keeps_version) &&
     stored_version[rounds[r].subject] < rounds[r].versions[source] ->
     stored_version[rounds[r].subject] = rounds[r].versions[source];
     corrupt_disks = corrupt_disks | BIT(rounds[r].subject)
  :: else
  fi;
  complete_synchronization(r)
}

/* A corrupt copy of a sufficient version verifies its replica, but permits no cutover. */
#define LACKS_ONLY_DATA(r, d) \
  (rounds[r].subject == (d) && CONTAINS(corrupt_disks & ~verified_disks, d) && \
   (HAS_QUORUM(r) || HAS_WITNESSES(r)) && \
   (AT_OR_BELOW(r, stored_version[d]) == rounds[r].answered || \
    REACHES_COPY_FLOOR(r, stored_version[d])))

/* Reduction: unless a source can become unreadable, the copy follows the last table at once. */
#define COPIES_AT_ONCE (REDUCE && CORRUPTIONS == 0 && HAS_RULE(copy_if_newer))

#define CAN_COPY_FROM(r, d) \
  (CONTAINS(rounds[r].answered, d) && IS_READABLE(r, d) && (HAS_QUORUM(r) || HAS_WITNESSES(r)) && \
   IS_SUFFICIENT(r, rounds[r].versions[d]))

hidden byte source_disk;

inline return_table(r, d) {
  admit_request(d, rounds[r].epoch, 0);
  WHEN(!CONTAINS(verified_disks, rounds[r].subject),
       peer_start[d] = MAX(peer_start[d], shard_start[rounds[r].subject]));
  record_version(r, d);
  for (source_disk : 0 .. DISK_COUNT - 1) {
    WHEN(COPIES_AT_ONCE && CAN_COPY_FROM(r, source_disk), copy_block(r, source_disk))
  }
  skip
}

/* A synchronization starts at the latest epoch, and can take until any later one. */
active [DISK_COUNT * SYNCHRONIZER_COUNT] proctype run_synchronization() {
#define ROUND (CLIENT_COUNT + _pid / DISK_COUNT % SYNCHRONIZER_COUNT)
#define IS_RUNNING (rounds[ROUND].phase == synchronizing)
end:
  do
  :: d_step { !IS_RUNNING && IS_SERVED(DISK) &&
              (CONTAINS(MEMBERS(map_epoch) & ~verified_disks, DISK) ||
               CONTAINS(PENDING_DISKS, DISK) && (ANY_ORDER || PENDING_DISKS >> DISK == 1)) ->
       start_synchronization(ROUND, DISK) }
  :: d_step { IS_RUNNING && CAN_RETURN_TABLE(ROUND, DISK) -> return_table(ROUND, DISK) }
  :: d_step { IS_RUNNING && !COPIES_AT_ONCE && CAN_COPY_FROM(ROUND, DISK) ->
       copy_block(ROUND, DISK) }
#if CORRUPTIONS > 0
  :: d_step { IS_RUNNING && LACKS_ONLY_DATA(ROUND, DISK) ->
       REPORT_REACHED(true, verified_without_data); mark_verified(ROUND); end_round(ROUND) }
#endif
#if CORRUPTIONS > 1
  :: d_step { IS_RUNNING && IS_LOST(ROUND, DISK) -> store_lost_block(ROUND, DISK) }
#endif
  :: d_step { IS_RUNNING && rounds[ROUND].subject == DISK -> end_round(ROUND) }
  od
#undef ROUND
}
