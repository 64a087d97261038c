/* A round collects the answers of one client operation or one synchronization at one epoch.
 * Its requests are in flight until it ends: each executes at any time, repeatedly or never.
 * An answer is recorded when the request executes and is used arbitrarily later. */

#if VOLUME == READ_MODIFY_WRITE
#define CLIENT_COUNT 2
#else
#define CLIENT_COUNT 1
#endif

mtype:phase = { reading, writing_back, searching, writing, synchronizing };

typedef Round {
  mtype:phase phase;    /* 0 if idle */
  byte epoch;
  byte subject;         /* the index of the write, or the disk that synchronizes */
  byte generation;      /* of the sender */
  byte version;         /* that is written or written back */
  bool is_partial;      /* the reader has only a part of that version's data */
  byte admitted;        /* disks that passed the fence and have not answered */
  byte answered;
  byte verified;        /* subset of `answered` */
  byte corrupt;         /* subset of `answered` */
  byte peer_start;      /* the highest peer start revision in any answer */
  byte versions[MAXIMUM_DISK_COUNT];
  byte revisions[MAXIMUM_DISK_COUNT];
  byte acknowledged_at_start;  /* for the properties only */
  byte returned_at_start       /* for the properties only */
};

/* Clients first, then synchronizations. */
Round rounds[CLIENT_COUNT + SYNCHRONIZER_COUNT];

/* Revisions count registrations only. */
byte map_revision;
byte shard_start[MAXIMUM_DISK_COUNT];
byte peer_start[MAXIMUM_DISK_COUNT];

#define HAS_RESTARTS (RESTARTS + COLD_STARTS + ROLLBACKS > 0)

hidden byte round_index, outdated_disks;

inline reset_start_revisions(revision, d) { shard_start[d] = revision; peer_start[d] = revision }
inline reset_answer_revision(r, d) { rounds[r].revisions[d] = 0 }

/* Reduction: once no answer predates the last registration, no revision so far can discard one. */
inline normalize_revisions() {
#if HAS_RESTARTS
  outdated_disks = 0;
  for (round_index : 0 .. CLIENT_COUNT + SYNCHRONIZER_COUNT - 1) {
    outdated_disks = outdated_disks | rounds[round_index].answered &
                     SELECT_DISKS(rounds[round_index].revisions, < map_revision)
  }
  if
  :: outdated_disks == 0 && map_revision > 0 ->
     for (round_index : 0 .. CLIENT_COUNT + SYNCHRONIZER_COUNT - 1) {
       FOR_EACH_DISK(reset_answer_revision, round_index);
       rounds[round_index].peer_start = 0
     }
     FOR_EACH_DISK(reset_start_revisions, 0);
     map_revision = 0
  :: else
  fi;
#endif
  skip
}

#define CURRENT(r) entry[rounds[r].epoch].current
#define NEXT(r) entry[rounds[r].epoch].next
#define AT_OR_BELOW(r, V) (rounds[r].answered & SELECT_DISKS(rounds[r].versions, <= (V)))
/* `V` is at or above the second lowest version that the disks of `set` reported. */
#define REACHES_FLOOR(r, V, set) HAS_TWO(AT_OR_BELOW(r, V) & (set))
#define HAS_TWO_OF_NEXT(r) (NEXT(r) == 0 || HAS_TWO(rounds[r].answered & NEXT(r)))

inline clear_reported_version(r, d) {
  rounds[r].versions[d] = 0;
  rounds[r].verified = rounds[r].verified & ~BIT(d);
  rounds[r].corrupt = rounds[r].corrupt & ~BIT(d)
}

inline discard_answer(r, d) {
  clear_reported_version(r, d);
  rounds[r].revisions[d] = 0;
  rounds[r].answered = rounds[r].answered & ~BIT(d)
}

inline discard_outdated_answer(r, d) {
  WHEN(rounds[r].revisions[d] < rounds[r].peer_start, discard_answer(r, d))
}

inline discard_answers(r) {
  FOR_EACH_DISK(discard_answer, r);
  rounds[r].admitted = 0;
  rounds[r].peer_start = 0;
  normalize_revisions()
}

inline end_round(r) {
  discard_answers(r);
  rounds[r].phase = 0;
  rounds[r].epoch = 0;
  rounds[r].subject = 0;
  rounds[r].generation = 0;
  rounds[r].version = 0;
  rounds[r].is_partial = false;
  rounds[r].acknowledged_at_start = 0;
  rounds[r].returned_at_start = 0
}
