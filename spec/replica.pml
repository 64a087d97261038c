/* The state of each replica, and the actions that requests perform on it. */

byte stored_version[MAXIMUM_DISK_COUNT];
byte view_epoch[MAXIMUM_DISK_COUNT];
byte known_generation[MAXIMUM_DISK_COUNT];
byte verified_disks = ABC;
byte corrupt_disks;
byte offered_disks;      /* whose `view_epoch` comes from an offer, not from the map */
byte rolled_back_disks;  /* until synchronized; for the properties only */

/* The disks whose admitted write has expired in a stall, and the version of that write. */
byte stalled_disks;
byte expired_version;

byte issued_version[2];  /* of each write; 0 before it is sent */

#define WRITE_GENERATION(w) (VOLUME == WRITER_CHANGE && (w) == 1)
#define VERSION_GENERATION(V) (VOLUME == WRITER_CHANGE && (V) != 0 && (V) == issued_version[1])
#define IS_TRIM(V) (TRIM && (V) != 0 && (V) == issued_version[1])
#define ACCEPTS_WRITER(d, writer_generation) \
  ((writer_generation) >= known_generation[d] && \
   ((writer_generation) >= VERSION_GENERATION(stored_version[d]) || \
    !HAS_RULE(generation_from_versions)))
#define IS_SERVED(d) (!CONTAINS(failed_disks, d))
#define ACCEPTS_EPOCH(d, E) (IS_SERVED(d) && (view_epoch[d] <= (E) || !HAS_RULE(fence)))

/* A view advances only as far as a step needs. A newer one could only refuse more requests. */
inline advance_view(d, E) {
  WHEN(E >= view_epoch[d], view_epoch[d] = E; offered_disks = offered_disks & ~BIT(d));
  WHEN(HAS_RULE(generation_from_map),
       known_generation[d] = MAX(known_generation[d], entry[E].generation))
}

#define HAS_OFFER(d, E) (CONTAINS(offered_disks, d) && view_epoch[d] == (E))

inline admit_request(d, E, sender_generation) {
  WHEN(!HAS_OFFER(d, E) && (HAS_RULE(wait_for_view) || !CONTAINS(MEMBERS(view_epoch[d]), d)),
       advance_view(d, E));
  WHEN(HAS_RULE(generation_from_requests),
       known_generation[d] = MAX(known_generation[d], sender_generation))
}

inline store_version(d, V, only_if_newer) {
  if
  :: V >= stored_version[d] || !only_if_newer ->
     stored_version[d] = (IS_TRIM(V) && !HAS_RULE(trim_keeps_version) -> 0 : V);
     corrupt_disks = corrupt_disks & ~BIT(d)
  :: else
  fi
}

/* The answer carries the latest revision, which makes it count as often as possible. */
inline record_answer(r, d) {
  rounds[r].admitted = rounds[r].admitted & ~BIT(d);
  rounds[r].answered = rounds[r].answered | BIT(d);
  rounds[r].revisions[d] = map_revision;
  if
  :: HAS_RULE(peer_start_revision) && peer_start[d] > rounds[r].peer_start ->
     rounds[r].peer_start = peer_start[d];
     REPORT_REACHED((rounds[r].answered & SELECT_DISKS(rounds[r].revisions, < peer_start[d])) != 0,
                    discarded_answer);
     FOR_EACH_DISK(discard_outdated_answer, r);
     normalize_revisions()
  :: else
  fi
}

#define REPORTED_CORRUPT(E) \
  (corrupt_disks & (HAS_RULE(read_error_defers_loss) -> WRITE_SET(E) | ~READ_ERROR_DISKS : 255))

inline record_version(r, d) {
  record_answer(r, d);
  rounds[r].versions[d] = stored_version[d];
  rounds[r].verified = rounds[r].verified & ~BIT(d) |
                       verified_disks & BIT(d) & (CORRUPTIONS > 0 -> 255 : CURRENT(r));
  rounds[r].corrupt = rounds[r].corrupt & ~BIT(d) | REPORTED_CORRUPT(rounds[r].epoch) & BIT(d)
}

inline end_synchronization_of(d, r) {
  WHEN(rounds[r].phase == synchronizing && rounds[r].subject == d, end_round(r))
}

inline end_synchronizations_of(d) {
  end_synchronization_of(d, CLIENT_COUNT);
#if SYNCHRONIZER_COUNT > 1
  end_synchronization_of(d, CLIENT_COUNT + 1)
#endif
}

#define KEPT_DISKS(E) (HAS_RULE(free_after_cutover) -> MEMBERS(E) : WRITE_SET(E))

inline end_stall(d) {
  stalled_disks = stalled_disks & ~BIT(d);
  WHEN(stalled_disks == 0, expired_version = 0)
}

inline free_extent(d, E) {
  end_stall(d);
  advance_view(d, E);
  end_synchronizations_of(d);
  stored_version[d] = 0;
  peer_start[d] = (HAS_RULE(own_start_revision) -> shard_start[d] : 0);
  corrupt_disks = corrupt_disks & ~BIT(d);
  if
  :: HAS_RULE(membership_from_map) -> verified_disks = verified_disks & ~BIT(d)
  :: else -> view_epoch[d] = 0  /* any request creates the replica again */
  fi;
  REPORT_REACHED(true, free)
}

/* A write or write-back whose sender has stopped waiting for the answer. */
#define CAN_DELIVER(d, E, w) \
  ((issued_version[w] > stored_version[d] || \
    issued_version[w] > 0 && !HAS_RULE(write_if_newer)) && \
   view_epoch[d] <= (E) && IS_SERVED(d) && CONTAINS(ACTIVE_MEMBERS(E), d) && \
   ((E) == view_epoch[d] || !CONTAINS(ACTIVE_MEMBERS(view_epoch[d]), d)))

#define DELAYED_WRITE_STEPS(d, E, w) \
  :: d_step { (E) <= map_epoch && CAN_DELIVER(d, E, w) && \
              ACCEPTS_WRITER(d, WRITE_GENERATION(w)) && \
              WRITE_GENERATION(w) >= entry[E].generation -> \
       admit_request(d, E, WRITE_GENERATION(w)); \
       store_version(d, issued_version[w], HAS_RULE(write_if_newer)) } \
  :: d_step { VOLUME == WRITER_CHANGE && (E) <= map_epoch && CAN_DELIVER(d, E, w) && \
              SELECT_DISKS(stored_version, == issued_version[w]) != 0 -> \
       admit_request(d, E, 0); store_version(d, issued_version[w], true) }

/* The two other rules matter only without this one, so their searches remove it too. */
#define OFFER_HAS_GENERATION \
  (HAS_RULE(offer_has_generation) && HAS_RULE(offer_no_cutover) && HAS_RULE(offer_keeps_majority))
#define CAN_ACCEPT_OFFER(d, E) \
  (OFFERS && (E) <= map_epoch && IS_SERVED(d) && CONTAINS(ACTIVE_MEMBERS(E), d) && \
   (CONTAINS(MEMBERS(view_epoch[d]), d) \
      -> (E) > view_epoch[d] && (HAS_TWO(entry[E].current & entry[view_epoch[d]].current) || \
                                 entry[E].current == entry[view_epoch[d]].next || \
                                 !HAS_RULE(offer_keeps_majority)) \
       : (E) > view_epoch[d] || !HAS_RULE(offer_above_view)))

active [DISK_COUNT * EPOCH_COUNT] proctype run_replica() {
#define EPOCH (_pid / DISK_COUNT % EPOCH_COUNT)
end:
  do
  DELAYED_WRITE_STEPS(DISK, EPOCH, 0)
#if WRITE_COUNT > 1
  DELAYED_WRITE_STEPS(DISK, EPOCH, 1)
#endif
  :: d_step { view_epoch[DISK] < EPOCH && EPOCH <= map_epoch && IS_SERVED(DISK) &&
              CONTAINS(KEPT_DISKS(view_epoch[DISK]), DISK) && !CONTAINS(KEPT_DISKS(EPOCH), DISK) ->
       free_extent(DISK, EPOCH) }
  :: d_step { CAN_ACCEPT_OFFER(DISK, EPOCH) ->
       REPORT_REACHED(true, accepted_offer);
       REPORT_REACHED(CONTAINS(entry[EPOCH].current & ~ABC, DISK), offered_cutover);
       WHEN(OFFER_HAS_GENERATION,
            known_generation[DISK] = MAX(known_generation[DISK], entry[EPOCH].generation));
       view_epoch[DISK] = EPOCH; offered_disks = offered_disks | BIT(DISK) }
  od
#undef EPOCH
}
