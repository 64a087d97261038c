/* The map, the replicas, and what a request does to a replica. */

/* A copy is a version and a value. The nth write has the value n, and an unwritten block 0. The
 * ballots of a generation lie between its writes and those of the previous generation. */
#define MAKE_COPY(version, value) (4 * (version) + (value))
#define VERSION(C) ((C) / 4)
#define VALUE(C) ((C) % 4)
#define WRITE_VERSION(generation, number) (8 * (generation) + (number))
#define BALLOT_VERSION(generation, number) (8 * (generation) - 4 + (number))
#define IS_BALLOT(C) (VERSION(C) % 8 > 4)
#define GENERATION(C) ((VERSION(C) + 4) / 8)

/* The entry of each epoch. These are constant after the first step. */
hidden byte current_set[4], write_set[4], member_set[4], common_set[4], transition_epochs;
hidden byte join_epochs[4 * MAXIMUM_DISK_COUNT];
#define IS_MOVING(E) CONTAINS(transition_epochs, E)
#define JOIN_EPOCH(d, E) join_epochs[(E) * MAXIMUM_DISK_COUNT + (d)]

byte map_epoch, map_generation, settled_generation, failed_disks;
byte entry_generation[4];  /* of the volume record when the entry was committed */
byte map_revision;         /* counts restarts only */

byte stored_copy[MAXIMUM_DISK_COUNT];
byte previous_copy[MAXIMUM_DISK_COUNT];  /* to which a rollback can return */
byte view_epoch[MAXIMUM_DISK_COUNT];
byte known_generation[MAXIMUM_DISK_COUNT];
byte promise[MAXIMUM_DISK_COUNT];
byte peer_start[MAXIMUM_DISK_COUNT];
byte unverified_disks;  /* restarted since their join and their last synchronization */
byte rollback_count;

/* The highest ballot that had started at each restart, by revision. */
byte ballot_before_start[RESTARTS + 1];

/* One synchronization runs at a time. */
typedef Synchronization {
  byte target_set;  /* its one disk, or 0 */
  byte epoch, answered, verified, highest_copy;
  bool has_tables
};
Synchronization synchronization;

inline end_synchronization() {
  synchronization.target_set = 0;
  synchronization.epoch = 0;
  synchronization.answered = 0;
  synchronization.verified = 0;
  synchronization.highest_copy = 0;
  synchronization.has_tables = false
}

#define RAISE(variable, value) variable = MAX(variable, value)
#define CAN_ROLL_BACK (rollback_count < ROLLBACKS && map_revision < RESTARTS)
#define STOPPED_DISKS (failed_disks & ~RUNNING_FAILED_DISK)
#define CAN_ANSWER(d, E) (view_epoch[d] <= (E) && CONTAINS(member_set[E] & ~STOPPED_DISKS, d))
#define ANSWERING_DISKS(E) (member_set[E] & ~STOPPED_DISKS & SELECT_DISKS(view_epoch, <= (E)))
#define HAS_NEW_JOIN(d, E) (JOIN_EPOCH(d, E) > view_epoch[d])
#define LOSES_COPY(d, E) (HAS_NEW_JOIN(d, E) && HAS_RULE(data_keyed_by_join))

/* Reduction: a view advances only as far as a step needs. It can skip the disk's own removal. */
inline advance_view(d, E) {
  WHEN(LOSES_COPY(d, E),
       previous_copy[d] = (HAS_RULE(rollback_keeps_join) -> 0 : stored_copy[d]);
       stored_copy[d] = 0);
  WHEN(HAS_NEW_JOIN(d, E), unverified_disks = unverified_disks & ~BIT(d));
  WHEN(view_epoch[d] < E && CONTAINS(synchronization.target_set, d), end_synchronization());
  WHEN(view_epoch[d] < E, view_epoch[d] = E; promise[d] = 0);
  RAISE(known_generation[d], entry_generation[E])
}

inline store_if_newer(d, C) {
  WHEN(VERSION(C) > VERSION(stored_copy[d]),
       previous_copy[d] = (CAN_ROLL_BACK && CONTAINS(RESTARTED_DISKS, d) -> stored_copy[d] : 0);
       stored_copy[d] = C)
}

#define IS_FENCED(d, E, C) (MAX(known_generation[d], entry_generation[E]) > GENERATION(C))
#define PROMISE_AT(d, E) (view_epoch[d] == (E) -> promise[d] : 0)
#define COPY_AT(d, E) (LOSES_COPY(d, E) -> 0 : stored_copy[d])

#define CAN_PROMISE(d, E, C) \
  (!IS_FENCED(d, E, C) && \
   VERSION(C) + !HAS_RULE(promise_is_strict) > PROMISE_AT(d, E) && \
   VERSION(C) > VERSION(COPY_AT(d, E)) && \
   (VERSION(C) > ballot_before_start[peer_start[d]] || !HAS_RULE(promise_after_restart)))

/* A member that has missed the first round promises the ballot when it gets the second. */
#define CAN_ACCEPT(d, E, C) \
  (!IS_FENCED(d, E, C) && VERSION(COPY_AT(d, E)) <= VERSION(C) && \
   (PROMISE_AT(d, E) == VERSION(C) || CAN_PROMISE(d, E, C) || !HAS_RULE(ballot_needs_promise)))

inline store_write(d, E, C) {
  advance_view(d, E);
  RAISE(known_generation[d], GENERATION(C));
  store_if_newer(d, C)
}

inline store_ballot(d, E, C) {
  store_write(d, E, C);
  RAISE(promise[d], VERSION(C))
}
