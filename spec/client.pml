/* Clients. An operation starts at any epoch up to the map's and can be abandoned at any step.
 * READ_MODIFY_WRITE has two concurrent clients: the first writer writes, the second one reads. */

#define QUERIES_EVERY_READ \
  (!REDUCE || VOLUME == READ_MODIFY_WRITE || !HAS_RULE(read_epoch_recheck))
#define IS_WRITER(r) ((r) == 0)
#define IS_READER(r) ((r) == CLIENT_COUNT - 1)

inline start_operation(r, E, first_phase, sender_generation) {
  rounds[r].phase = first_phase;
  rounds[r].epoch = E;
  rounds[r].generation = sender_generation;
  /* Only a partial write waits for the map. For a whole block, the worst case is never. */
  WHEN(VOLUME == READ_MODIFY_WRITE, map_generation = MAX(map_generation, sender_generation));
  record_operation_start(r)
}

/* After a writer change, the first writer's counter is 2 and the second writer's is 1. */
#define WRITE_VERSION(w) \
  (VOLUME == WRITER_CHANGE -> 2 - (w) + 2 * (w) * HAS_RULE(generation_in_version) : 1 + (w))

inline start_write(r, E, w) {
  start_operation(r, E, writing, WRITE_GENERATION(w));
  rounds[r].subject = w;
  rounds[r].version = WRITE_VERSION(w);
  issued_version[w] = rounds[r].version
}

#define CAN_START_WRITE(w) \
  ((w) < WRITE_COUNT && issued_version[w] == 0 && \
   ((w) == 0 || issued_version[0] != 0 || VOLUME == WRITER_CHANGE))

#define COUNTED_CURRENT(r, verified_rule) \
  (CURRENT(r) & (HAS_RULE(verified_rule) -> rounds[r].verified : rounds[r].answered))

#define IS_WRITE_COMPLETE(r) \
  ((HAS_RULE(write_all_three) -> CONTAINS_ALL(rounds[r].answered, WRITE_SET(rounds[r].epoch)) \
                               : HAS_TWO(rounds[r].answered & WRITE_SET(rounds[r].epoch))) && \
   (HAS_TWO(rounds[r].answered & CURRENT(r)) || !HAS_RULE(write_two_current)))

#define READ_VOTERS(r) COUNTED_CURRENT(r, read_verified_only)
#define IS_VALID_RESULT(r, V) \
  (REACHES_FLOOR(r, V, READ_VOTERS(r)) || \
   !HAS_RULE(read_floor) && HAS_TWO(READ_VOTERS(r)) && (AT_OR_BELOW(r, V) & READ_VOTERS(r)) != 0)

/* A read quorum suffices for a version that can be known to be saved. */
#define IS_READ_COMPLETE(r) \
  (rounds[r].version > COMPLETED_VERSION -> IS_WRITE_COMPLETE(r) \
     : HAS_TWO(rounds[r].answered & CURRENT(r)) && HAS_TWO_OF_NEXT(r))

/* Reduction: completing without delay only starts the obligations of an operation earlier. */
inline complete_operation(r) {
  if
  :: rounds[r].phase == writing && IS_WRITE_COMPLETE(r) -> check_write(r); end_round(r)
  :: rounds[r].phase == writing_back && IS_READ_COMPLETE(r) -> check_read(r); end_round(r)
  :: else
  fi
}

/* From here on, `answered` is the set of disks that hold the result or a higher version. */
inline keep_holder(r, d) {
  WHEN(rounds[r].versions[d] < rounds[r].version, discard_answer(r, d));
  clear_reported_version(r, d)
}

/* Reduction: a read matters only if its result is below or above every completed operation's.
 * Reads that query the replicas search for the former. start_write_back covers the latter. */
#define IS_RELEVANT_RESULT(V) (QUERIES_EVERY_READ || (V) < COMPLETED_VERSION)

inline choose_result(r, d) {
  rounds[r].version = rounds[r].versions[d];
  rounds[r].phase = writing_back;
  rounds[r].is_partial = PARTIAL_READS && rounds[r].version > 0;
  REPORT_REACHED(rounds[r].epoch < map_epoch, stale_client_read);
  REPORT_REACHED(acknowledged_version > 0 && rounds[r].epoch == EPOCH_COUNT - 1, final_epoch_read);
  REPORT_REACHED(acknowledged_version > 0 && HAS_TWO(failed_disks & ABC) &&
                 rounds[r].epoch == EPOCH_COUNT - 1, read_after_two_failures);
  if
  :: IS_RELEVANT_RESULT(rounds[r].version) ->
     FOR_EACH_DISK(keep_holder, r); normalize_revisions(); complete_operation(r)
  :: else -> end_round(r)
  fi
}

/* The reader of a part fetches the whole block, which can have a higher version by now. */
inline refetch_block(r, d) {
  admit_request(d, rounds[r].epoch, rounds[r].generation);
  REPORT_REACHED(stored_version[d] > rounds[r].version, refetch_of_higher_version);
  WHEN(stored_version[d] > rounds[r].version && HAS_RULE(refetch_recounts_holders),
       discard_answers(r));
  rounds[r].version = stored_version[d];
  rounds[r].is_partial = false;
  record_answer(r, d);
  complete_operation(r)
}

#define IS_SEARCH_COMPLETE(r) \
  (HAS_RULE(query_all_write_set) -> IS_WRITE_COMPLETE(r) : HAS_TWO(rounds[r].answered & CURRENT(r)))

inline complete_search(r) {
  final_version = (AT_OR_BELOW(r, 0) == rounds[r].answered -> 0 : issued_version[0]);
  REPORT_REACHED(final_version > acknowledged_version, unacknowledged_final);
  end_round(r)
}

/* A read that found the version of write `w`. Skipping the floor only adds behaviours. */
#define CAN_WRITE_BACK(E, w) \
  (!QUERIES_EVERY_READ && TRACKS_READS && issued_version[w] > COMPLETED_VERSION && \
   (SELECT_DISKS(stored_version, >= issued_version[w]) & ACTIVE_MEMBERS(E)) != 0)

inline start_write_back(r, E, w) {
  start_operation(r, E, writing_back, 0);
  rounds[r].version = issued_version[w]
}

#define IS_QUERY(r) (rounds[r].phase == reading || rounds[r].phase == searching)
#define IS_UPDATE(r) \
  (rounds[r].phase == writing || \
   rounds[r].phase == writing_back && !(rounds[r].is_partial && HAS_RULE(write_back_whole_block)))
/* Only the search is modelled with the wait, so the other checks do not rely on it. */
#define AWAITS_FENCED_WRITE(r, d) \
  (rounds[r].phase == searching && HAS_RULE(query_waits_for_fenced_writes) && \
   (CONTAINS(rounds[0].admitted, d) || \
    CONTAINS(stalled_disks, d) && HAS_RULE(query_waits_for_expired_writes)))
#define CAN_ADMIT(r, d) \
  (CONTAINS(ACTIVE_MEMBERS(rounds[r].epoch), d) && ACCEPTS_EPOCH(d, rounds[r].epoch) && \
   !CONTAINS(rounds[r].admitted | rounds[r].answered, d))
#define ACCEPTS_GENERATION(r, d) \
  (rounds[r].phase == writing_back || ACCEPTS_WRITER(d, rounds[r].generation))

inline complete_write(r, d) {
  CHECK(whole_block, !rounds[r].is_partial || stored_version[d] >= rounds[r].version);
  store_version(d, rounds[r].version, HAS_RULE(write_if_newer));
  if
  :: ACCEPTS_GENERATION(r, d) || (SPLIT_WRITES && !HAS_RULE(generation_recheck)) ->
     record_answer(r, d); complete_operation(r)
  :: else -> rounds[r].admitted = rounds[r].admitted & ~BIT(d)
  fi
}

/* With read_epoch_recheck, a read is equivalent to one step at the end of its execution. */
inline execute_query(r, d) {
  admit_request(d, rounds[r].epoch, rounds[r].generation);
  if
  :: HAS_RULE(read_epoch_recheck) -> record_version(r, d)
  :: else -> rounds[r].admitted = rounds[r].admitted | BIT(d)
  fi
}

inline execute_update(r, d) {
  admit_request(d, rounds[r].epoch, rounds[r].generation);
  if
  :: !ACCEPTS_GENERATION(r, d)
  :: ACCEPTS_GENERATION(r, d) && SPLIT_WRITES -> rounds[r].admitted = rounds[r].admitted | BIT(d)
  :: else -> complete_write(r, d)
  fi
}

active [DISK_COUNT * CLIENT_COUNT] proctype serve_client() {
#define CLIENT (_pid / DISK_COUNT % CLIENT_COUNT)
end:
  do
  :: d_step { IS_QUERY(CLIENT) && CAN_ADMIT(CLIENT, DISK) && !AWAITS_FENCED_WRITE(CLIENT, DISK) ->
       execute_query(CLIENT, DISK) }
  :: d_step { rounds[CLIENT].is_partial && CONTAINS(ACTIVE_MEMBERS(rounds[CLIENT].epoch), DISK) &&
              ACCEPTS_EPOCH(DISK, rounds[CLIENT].epoch) && !CONTAINS(corrupt_disks, DISK) &&
              stored_version[DISK] >= rounds[CLIENT].version -> refetch_block(CLIENT, DISK) }
  :: d_step { IS_QUERY(CLIENT) && CONTAINS(rounds[CLIENT].admitted, DISK) ->
       record_version(CLIENT, DISK) }
  :: d_step { IS_UPDATE(CLIENT) && CAN_ADMIT(CLIENT, DISK) -> execute_update(CLIENT, DISK) }
  :: d_step { IS_UPDATE(CLIENT) && CONTAINS(rounds[CLIENT].admitted, DISK) ->
       complete_write(CLIENT, DISK) }
  :: d_step { rounds[CLIENT].phase == reading && rounds[CLIENT].admitted == 0 &&
              CONTAINS(rounds[CLIENT].answered & ~rounds[CLIENT].corrupt, DISK) &&
              IS_VALID_RESULT(CLIENT, rounds[CLIENT].versions[DISK]) ->
       choose_result(CLIENT, DISK) }
  od
#undef CLIENT
}

inline retry_at_epoch(r, E) {
  rounds[r].epoch = E;
  rounds[r].admitted = 0;
  WHEN(rounds[r].phase == writing && HAS_RULE(write_one_epoch), discard_answers(r))
}

#define IS_IDLE(r) (rounds[r].phase == 0)
#define CAN_RETRY(r) \
  (rounds[r].phase == writing || \
   (!HAS_RULE(read_one_epoch) && (rounds[r].phase == reading || rounds[r].phase == writing_back)))

active [EPOCH_COUNT * CLIENT_COUNT] proctype run_client() {
#define CLIENT (_pid / EPOCH_COUNT % CLIENT_COUNT)
#define EPOCH (_pid % EPOCH_COUNT)
#define IS_AT_EPOCH(expected_phase) \
  (rounds[CLIENT].phase == expected_phase && rounds[CLIENT].epoch == EPOCH)
end:
  do
  :: d_step { IS_IDLE(CLIENT) && EPOCH <= map_epoch && IS_WRITER(CLIENT) && CAN_START_WRITE(0) &&
              (!LATE_WRITES || EPOCH == EPOCH_COUNT - 1) ->
       start_write(CLIENT, EPOCH, 0) }
  :: d_step { IS_IDLE(CLIENT) && EPOCH <= map_epoch && IS_WRITER(CLIENT) && CAN_START_WRITE(1) ->
       start_write(CLIENT, EPOCH, 1) }
  :: d_step { IS_IDLE(CLIENT) && EPOCH <= map_epoch && IS_READER(CLIENT) && !FINALITY_QUERY &&
              (!LATE_WRITES || EPOCH == 0 && map_epoch < 2 && base_version == 255) &&
              CHECKS_READS && (COMPLETED_VERSION > 0 || QUERIES_EVERY_READ) ->
       start_operation(CLIENT, EPOCH, reading, (VOLUME == READ_MODIFY_WRITE)) }
  :: d_step { IS_IDLE(CLIENT) && EPOCH <= map_epoch && IS_READER(CLIENT) && FINALITY_QUERY &&
              final_version == 255 -> start_operation(CLIENT, EPOCH, searching, 1) }
  :: d_step { IS_AT_EPOCH(searching) && IS_SEARCH_COMPLETE(CLIENT) -> complete_search(CLIENT) }
  :: d_step { IS_IDLE(CLIENT) && EPOCH <= map_epoch && CAN_WRITE_BACK(EPOCH, 0) ->
       start_write_back(CLIENT, EPOCH, 0) }
  :: d_step { IS_IDLE(CLIENT) && EPOCH <= map_epoch && CAN_WRITE_BACK(EPOCH, 1) ->
       start_write_back(CLIENT, EPOCH, 1) }
  :: d_step { CAN_RETRY(CLIENT) && rounds[CLIENT].epoch < EPOCH && EPOCH <= map_epoch ->
       retry_at_epoch(CLIENT, EPOCH) }
  :: d_step { !IS_IDLE(CLIENT) && rounds[CLIENT].epoch == EPOCH -> end_round(CLIENT) }
  od
#undef CLIENT
#undef EPOCH
}
