/* One block of an ordinary volume across a takeover, while disks return with saved images.
 * A read, a ballot and a synchronization are each one step; protocol.pml and visibility.pml check
 * their interleavings. incarnation.pml checks how a disk detects that it is outdated. */

/* README.md describes each rule. */
mtype:rule = {
  no_rule,
  renewal_after_start, renewal_after_reversion, periodic_renewal, final_awaits_renewal,
  durable_mark, outdated_is_no_witness, outdated_is_disproved, ambiguous_waits,
  disprove_at_each_limit, salvaged_copies_highest, acceptance_renews_join
};
mtype:property = {
  all_properties,
  read_value,      /* a read returns the value that was last acknowledged or read */
  snapshot_value,  /* a ready snapshot does not change */
  no_revival,      /* no read of the volume or the snapshot returns a discarded write */
  last_copy,       /* no disproof removes the last copy of a saved version */
  no_operator      /* if all members are online, a synchronization needs no operator */
};

#ifndef REMOVED_RULE
#define REMOVED_RULE no_rule
#endif
#ifndef PROPERTY
#define PROPERTY all_properties
#endif
/* Saved images. A rollback swaps the disk with the image, so the replaced disk can return. */
#ifndef IMAGES
#define IMAGES 1
#endif
#ifndef ROLLBACKS
#define ROLLBACKS 1
#endif
/* Limit on the disks that are rolled back, damaged or failed before the extent has recovered. */
#ifndef FAULTY_DISKS
#define FAULTY_DISKS 1
#endif
/* The following parameters are 0 or 1. The first four faults can repeat without limit. */
#ifndef SALVAGES
#define SALVAGES 0
#endif
#ifndef REVERSIONS
#define REVERSIONS 0
#endif
#ifndef RESTARTS
#define RESTARTS 0
#endif
#ifndef OUTAGES
#define OUTAGES 0
#endif
#ifndef FAILURES
#define FAILURES 0
#endif
#ifndef SLOW_RENEWALS
#define SLOW_RENEWALS 0
#endif
/* An operator accepts a suspect disk beside a failed one, which then returns. */
#ifndef ACCEPTANCES
#define ACCEPTANCES 0
#endif
/* One move from ABC to BCD. */
#ifndef MOVES
#define MOVES 0
#endif
#ifndef SNAPSHOTS
#define SNAPSHOTS 0
#endif
/* A rebuild of the map erases the incarnations and the settled generation. */
#ifndef MAP_LOSSES
#define MAP_LOSSES 0
#endif
/* This many rollbacks can use an image that is younger than the last periodic renewal. */
#ifndef RECENT_IMAGES
#define RECENT_IMAGES ROLLBACKS
#endif

#define HAS_RULE(name) (REMOVED_RULE != name)
#include "macros.pml"

#define BIT(d) (1 << (d))
#define CONTAINS(set, d) (((set) >> (d)) & 1)
#define COUNT(set) (CONTAINS(set, 0) + CONTAINS(set, 1) + CONTAINS(set, 2) + CONTAINS(set, 3))
#define ASSIGN_BIT(set, d, value) set = (set) & ~BIT(d) | ((value) -> BIT(d) : 0)
#define SELECT(array, test) \
  ((array[0] test) | (array[1] test) << 1 | (array[2] test) << 2 | (array[3] test) << 3)
#define ABC 7
#define BCD 14

/* Versions: 0 is a hole, 1 and 2 are writes of the former writer, 4 and 5 are ballots, and 7 is the
 * new session's write. The value of a write is its version, and that of a hole is 0. */
#define FIRST_BALLOT 4
#define LAST_BALLOT 5
#define NEW_VERSION 7
#define UNKNOWN_VALUE 254
byte version_value[8];
byte last_ballot = FIRST_BALLOT - 1;

/* Durable state of the disks */
byte stored_version[4];  /* in the snapshot's layer, or in the only one */
byte head_disks;         /* that hold NEW_VERSION in the layer above the snapshot */
byte salvaged_disks;
byte outdated_disks;     /* found behind their record in the map; until they are synchronized */
byte renewing_disks;     /* have lowered a version, and not renewed their incarnation yet */

typedef Image {
  byte disk = 255; byte version;
  bit has_head; bit is_salvaged; bit is_outdated;
  bit is_behind;  /* the map's record is certain to differ from the image's */
};
Image images[IMAGES];

byte verified_disks = ABC;
byte joining_disks;
byte failed_disks;

/* The map */
byte current_set = ABC;
byte next_set;
byte synchronized_disks;
bool has_takeover;
bool is_settled;
bool has_snapshot;
bool has_acceptance;

/* History for the properties */
byte pending_version;  /* of the unacknowledged write that can still take effect */
byte issued_version;
byte saved_version;    /* the highest one that was acknowledged or read */
byte saved_base_version;
byte expected_value;
byte snapshot_expected_value = 255;
byte discarded_value = 255;
byte faulty_disks;
byte rollback_count, recent_image_count, map_loss_count;

#define MEMBERS (current_set | next_set)
#define WRITE_SET (next_set != 0 -> next_set : current_set)
#define LIVE_MEMBERS (MEMBERS & ~failed_disks)

/* Results of one step */
hidden byte table[4], responders, voters, read_floor, highest_version, lower_disks, holders;
hidden byte suspects, reliable_disks, disproved_disks, is_ambiguous, can_synchronize, has_result;
hidden byte i, j, result_version, witness_count, old_holders;
hidden Image swapped;

inline print_responders() {
  printf(" responders=%c%c%c%c\n", (responders & 1 -> 'A' : '-'), (responders & 2 -> 'B' : '-'),
         (responders & 4 -> 'C' : '-'), (responders & 8 -> 'D' : '-'))
}

inline compute_floor() {
  voters = responders & verified_disks & current_set;
  highest_version = 0; read_floor = 255;
  for (i : 0 .. 3) {
    WHEN(CONTAINS(responders, i) && table[i] > highest_version, highest_version = table[i]);
    WHEN(CONTAINS(voters, i) && table[i] < read_floor &&
         COUNT(voters & SELECT(table, <= table[i])) >= 2, read_floor = table[i])
  }
  skip
}

inline collect_tables(omitted, is_head) {
  responders = LIVE_MEMBERS & ~BIT(omitted);
  for (i : 0 .. 3) {
    table[i] = (is_head && CONTAINS(head_disks, i) -> NEW_VERSION : stored_version[i])
  }
  compute_floor()
}

#define HAS_READ_QUORUM (read_floor != 255 && (next_set == 0 || COUNT(responders & next_set) >= 2))
#define IS_SAVED(set) (((set) & WRITE_SET) == WRITE_SET && COUNT((set) & current_set) >= 2)
#define IS_FINAL(V) \
  (responders == MEMBERS && highest_version == (V) && IS_SAVED(SELECT(table, == (V))) && \
   (!HAS_RULE(final_awaits_renewal) || (renewing_disks & MEMBERS) == 0))

/* ---- Clients ---- */

inline record_saved_version(V) {
  WHEN(V > saved_version, saved_version = V);
  WHEN(!has_snapshot || V < NEW_VERSION,
       WHEN(V > saved_base_version, saved_base_version = V))
}

/* The first result after the takeover decides the former writer's pending write. */
inline decide_pending_write(value) {
  WHEN(pending_version != 0 && pending_version < NEW_VERSION,
       if
       :: value == pending_version -> expected_value = value
       :: else -> discarded_value = pending_version
       fi;
       pending_version = 0)
}

inline start_write(V, value) {
  printf("start write version=%d value=%d\n", V, value);
  issued_version = V; pending_version = V; version_value[V] = value
}

inline store_write(d) {
  printf("%c stores version=%d\n", 'A' + d, pending_version);
  if
  :: has_snapshot -> head_disks = head_disks | BIT(d)
  :: else -> stored_version[d] = pending_version
  fi
}

inline acknowledge_write() {
  collect_tables(4, true);
  WHEN(IS_SAVED(responders & SELECT(table, >= pending_version)),
       printf("acknowledge version=%d\n", pending_version);
       record_saved_version(pending_version);
       expected_value = version_value[pending_version];
       pending_version = 0)
}

#define CAN_STORE_BALLOT \
  (HAS_READ_QUORUM && IS_SAVED(responders) && highest_version <= LAST_BALLOT && \
   last_ballot < LAST_BALLOT)

inline store_ballot() {
  last_ballot++; version_value[last_ballot] = version_value[read_floor];
  printf("ballot version=%d value=%d\n", last_ballot, version_value[last_ballot]);
  for (i : 0 .. 3) { WHEN(CONTAINS(responders, i), stored_version[i] = last_ballot) }
  skip
}

/* Sets `has_result` and `result_version`. A pending NEW_VERSION is read after its acknowledgement. */
inline resolve_block(omitted) {
  collect_tables(omitted, true);
  has_result = false; result_version = read_floor;
  if
  :: !HAS_READ_QUORUM -> skip
  :: HAS_READ_QUORUM && read_floor == NEW_VERSION -> has_result = (pending_version == 0)
  :: HAS_READ_QUORUM && read_floor < NEW_VERSION &&
     (is_settled || IS_FINAL(read_floor) ||
      read_floor >= FIRST_BALLOT && IS_SAVED(responders & SELECT(table, == read_floor))) ->
     has_result = true
  :: else -> WHEN(CAN_STORE_BALLOT, store_ballot(); has_result = true; result_version = last_ballot)
  fi
}

inline read_block(omitted) {
  resolve_block(omitted);
  WHEN(has_result,
       printf("read value=%d", version_value[result_version]); print_responders();
       decide_pending_write(version_value[result_version]);
       WHEN(expected_value == UNKNOWN_VALUE, expected_value = version_value[result_version]);
       CHECK(no_revival, version_value[result_version] != discarded_value);
       CHECK(read_value, version_value[result_version] == expected_value);
       record_saved_version(result_version))
}

inline read_snapshot(omitted) {
  collect_tables(omitted, false);
  WHEN(HAS_READ_QUORUM,
       printf("read snapshot value=%d", version_value[read_floor]); print_responders();
       CHECK(no_revival, version_value[read_floor] != discarded_value);
       CHECK(snapshot_value, version_value[read_floor] == snapshot_expected_value))
}

/* A zeroing skips a hole that all members report, or a read quorum of a settled extent. */
inline skip_hole(omitted) {
  collect_tables(omitted, true);
  WHEN(HAS_READ_QUORUM && read_floor == 0 && (is_settled || IS_FINAL(read_floor)),
       printf("zeroing skips the hole\n");
       decide_pending_write(0); expected_value = 0)
}

inline sweep_extent() {
  resolve_block(4);
  WHEN(has_result && result_version < NEW_VERSION && highest_version > result_version,
       has_result = false);
  WHEN(has_result,
       printf("sweep settles value=%d\n", version_value[result_version]);
       decide_pending_write(version_value[result_version]);
       record_saved_version(result_version);
       is_settled = true)
}

/* ---- Synchronization ---- */

inline renew_incarnation(d) {
  renewing_disks = renewing_disks & ~BIT(d);
  for (i : 0 .. IMAGES - 1) { WHEN(images[i].disk == d, images[i].is_behind = 1) }
  skip
}

/* Reduction: without SLOW_RENEWALS, the renewal is part of the step that needs it. */
inline start_renewal(d) {
  if
  :: SLOW_RENEWALS -> renewing_disks = renewing_disks | BIT(d)
  :: else -> renew_incarnation(d)
  fi
}

/* With OUTAGES, the map can record the member that does not respond as offline. */
#define HAS_WITNESS(set) \
  ((set) == 0 || (reliable_disks & (set) & (verified_disks | joining_disks)) != 0 || \
   COUNT(reliable_disks & (set)) >= 2 || (reliable_disks & current_set) == current_set || \
   (LIVE_MEMBERS & ~responders & (set)) == 0 && (reliable_disks & (set)) != 0)

/* SynchronizationQuorum::can_synchronize, is_disproved and is_ambiguous, and the candidates. */
inline evaluate_tables(omitted) {
  collect_tables(omitted, false);
  reliable_disks = responders & ~salvaged_disks &
                   ~(HAS_RULE(outdated_is_no_witness) -> outdated_disks : 0);
  can_synchronize = (read_floor != 255 ||
                     (OUTAGES || responders == LIVE_MEMBERS) &&
                     HAS_WITNESS(current_set) && HAS_WITNESS(next_set));
  suspects = salvaged_disks | (HAS_RULE(outdated_is_disproved) -> outdated_disks : 0);
  disproved_disks = 0; is_ambiguous = false;
  for (j : 0 .. 3) {
    WHEN(CONTAINS(responders, j) && has_takeover && table[j] > 0 && table[j] < NEW_VERSION &&
         (HAS_RULE(disprove_at_each_limit) || (head_disks & responders) == 0),
         lower_disks = responders & SELECT(table, < table[j]);
         holders = responders & ~lower_disks;
         witness_count = COUNT(lower_disks & current_set & ~suspects) +
                         COUNT(lower_disks & current_set & verified_disks);
         WHEN((holders & ~suspects) == 0,
              if
              :: witness_count >= 2 -> disproved_disks = disproved_disks | BIT(j)
              :: else -> WHEN(HAS_RULE(ambiguous_waits), is_ambiguous = true)
              fi))
  }
  for (j : 0 .. 3) { WHEN(CONTAINS(disproved_disks, j), table[j] = 0) }
  compute_floor()
}

#define SAVED_HOLDERS (MEMBERS & ~failed_disks & SELECT(stored_version, >= saved_base_version))
#define NEEDS_COPY(d) \
  (read_floor == 255 || table[d] < read_floor || \
   HAS_RULE(salvaged_copies_highest) && CONTAINS(suspects, d) && table[d] > read_floor)

inline synchronize_replica(d, omitted) {
  evaluate_tables(omitted);
  old_holders = SAVED_HOLDERS;
  if
  :: !can_synchronize || is_ambiguous -> skip
  :: can_synchronize && !is_ambiguous && CONTAINS(disproved_disks, d) ->
     printf("%c erases disproved version=%d\n", 'A' + d, stored_version[d]);
     REPORT_REACHED(CONTAINS(outdated_disks, d), disproved_image);
     stored_version[d] = 0; verified_disks = verified_disks & ~BIT(d);
     WHEN(HAS_RULE(renewal_after_reversion), start_renewal(d));
     CHECK(last_copy, old_holders == 0 || SAVED_HOLDERS != 0)
  :: else ->
     WHEN(NEEDS_COPY(d), stored_version[d] = highest_version);
     collect_tables(omitted, true);
     WHEN(has_snapshot && NEEDS_COPY(d) && highest_version == NEW_VERSION,
          head_disks = head_disks | BIT(d));
     printf("%c synchronizes version=%d", 'A' + d, stored_version[d]); print_responders();
     verified_disks = verified_disks | BIT(d); joining_disks = joining_disks & ~BIT(d);
     salvaged_disks = salvaged_disks & ~BIT(d); outdated_disks = outdated_disks & ~BIT(d);
     synchronized_disks = synchronized_disks | BIT(d) & next_set
  fi
}

inline cut_over() {
  printf("cutover\n");
  current_set = next_set; next_set = 0; synchronized_disks = 0; stored_version[0] = 0;
  head_disks = head_disks & BCD; salvaged_disks = salvaged_disks & BCD;
  outdated_disks = outdated_disks & BCD; renewing_disks = renewing_disks & BCD;
  verified_disks = verified_disks & BCD;
  /* The join excludes the images of a removed member. */
  for (i : 0 .. IMAGES - 1) { WHEN(images[i].disk == 0, clear_image(images[i])) }
  skip
}

/* ---- Faults ---- */

inline clear_image(image) {
  image.disk = 255; image.version = 0; image.has_head = 0; image.is_salvaged = 0;
  image.is_outdated = 0; image.is_behind = 0
}

inline save_image(image, d) {
  image.disk = d; image.version = stored_version[d]; image.has_head = CONTAINS(head_disks, d);
  image.is_salvaged = CONTAINS(salvaged_disks, d);
  image.is_outdated = CONTAINS(outdated_disks, d); image.is_behind = 0
}

inline restart_server(d) {
  verified_disks = verified_disks & ~BIT(d); joining_disks = joining_disks & ~BIT(d);
  WHEN(!HAS_RULE(durable_mark), outdated_disks = outdated_disks & ~BIT(d));
  WHEN(HAS_RULE(renewal_after_start), start_renewal(d))
}

inline roll_back_disk(k, is_recent) {
  j = images[k].disk;
  rollback_count++; faulty_disks = faulty_disks | BIT(j);
  WHEN(is_recent && RECENT_IMAGES < ROLLBACKS, recent_image_count++);
  swapped.version = images[k].version; swapped.has_head = images[k].has_head;
  swapped.is_salvaged = images[k].is_salvaged;
  swapped.is_outdated = images[k].is_outdated;
  save_image(images[k], j);
  stored_version[j] = swapped.version;
  ASSIGN_BIT(head_disks, j, swapped.has_head);
  ASSIGN_BIT(salvaged_disks, j, swapped.is_salvaged);
  ASSIGN_BIT(outdated_disks, j, swapped.is_outdated);
  restart_server(j);
  WHEN(!is_recent, outdated_disks = outdated_disks | BIT(j));
  printf("%c starts from image version=%d is_outdated=%d\n", 'A' + j, stored_version[j],
         CONTAINS(outdated_disks, j));
  for (i : 0 .. IMAGES - 1) { WHEN(rollback_count == ROLLBACKS, clear_image(images[i])) }
  skip
}

/* revert_corrupt_blocks */
inline revert_corrupt_block(d) {
  collect_tables(4, false);
  WHEN(read_floor < stored_version[d] && (responders & SELECT(table, >= table[d])) == BIT(d),
       printf("%c reverts corrupt version=%d\n", 'A' + d, stored_version[d]);
       faulty_disks = faulty_disks | BIT(d);
       stored_version[d] = read_floor; verified_disks = verified_disks & ~BIT(d);
       WHEN(HAS_RULE(renewal_after_reversion), start_renewal(d)))
}

/* The next read decides the value. A disk with a new join drops its copy, and counts as salvaged. */
inline accept_salvage(d) {
  evaluate_tables(4);
  WHEN(!can_synchronize,
       has_acceptance = true; expected_value = UNKNOWN_VALUE; discarded_value = 255;
       salvaged_disks = salvaged_disks & ~BIT(d); outdated_disks = outdated_disks & ~BIT(d);
       for (i : 0 .. 3) {
         WHEN(HAS_RULE(acceptance_renews_join) && CONTAINS(failed_disks, i),
              stored_version[i] = 0; salvaged_disks = salvaged_disks | BIT(i))
       }
       skip)
}

#define CAN_FAULT(d) (CONTAINS(LIVE_MEMBERS, d) && COUNT(faulty_disks | BIT(d)) <= FAULTY_DISKS)
#define CAN_ROLL_BACK(k) \
  (k < IMAGES && rollback_count < ROLLBACKS && images[k % IMAGES].disk != 255 && \
   CAN_FAULT(images[k % IMAGES].disk))
#define NEEDS_SYNCHRONIZATION(d) \
  CONTAINS(LIVE_MEMBERS & (~verified_disks | next_set & ~synchronized_disks), d)

/* `omitted` is a member whose response is late, or 4. */
#define SYNCHRONIZATION_STEP(d, omitted) \
  :: d_step { d != omitted && NEEDS_SYNCHRONIZATION(d) && CONTAINS(LIVE_MEMBERS | 16, omitted) -> \
       synchronize_replica(d, omitted) }
#define READ_STEPS(omitted) \
  :: d_step { has_takeover && CONTAINS(LIVE_MEMBERS | 16, omitted) -> read_block(omitted) } \
  :: d_step { has_snapshot && CONTAINS(LIVE_MEMBERS | 16, omitted) -> read_snapshot(omitted) } \
  :: d_step { has_takeover && issued_version < NEW_VERSION && \
              CONTAINS(LIVE_MEMBERS | 16, omitted) -> skip_hole(omitted) }
/* Reduction: B and C are symmetric, and so is A without a move. */
#define CAN_BE_FIRST_IMAGE(d) (d == 0 || MOVES && d != 2)
#define SAVE_STEP(d, k) \
  :: d_step { k < IMAGES && rollback_count < ROLLBACKS && CONTAINS(LIVE_MEMBERS, d) && \
              images[k % IMAGES].disk == 255 && \
              (k == 0 -> CAN_BE_FIRST_IMAGE(d) : images[0].disk != 255) -> \
       printf("save image of %c version=%d\n", 'A' + d, stored_version[d]); \
       save_image(images[k % IMAGES], d) }
#define ROLLBACK_STEPS(k) \
  :: d_step { CAN_ROLL_BACK(k) -> roll_back_disk(k % IMAGES, false) } \
  :: d_step { CAN_ROLL_BACK(k) && !images[k % IMAGES].is_behind && \
              (recent_image_count < RECENT_IMAGES || !HAS_RULE(periodic_renewal)) -> \
       roll_back_disk(k % IMAGES, true) }

#define DISK_STEPS(d) \
  :: d_step { pending_version > stored_version[d] && CONTAINS(LIVE_MEMBERS, d) && \
              has_takeover == (pending_version == NEW_VERSION) -> store_write(d) } \
  :: d_step { CONTAINS(renewing_disks, d) -> renew_incarnation(d) } \
  :: d_step { RESTARTS && CONTAINS(LIVE_MEMBERS, d) -> \
       printf("%c restarts\n", 'A' + d); restart_server(d) } \
  :: d_step { RESTARTS && CONTAINS(LIVE_MEMBERS & faulty_disks, d) -> \
       printf("%c restarts, and is still outdated for another extent\n", 'A' + d); \
       restart_server(d); outdated_disks = outdated_disks | BIT(d) } \
  :: d_step { FAILURES && failed_disks == 0 && !has_acceptance && CAN_FAULT(d) -> \
       printf("%c fails\n", 'A' + d); failed_disks = BIT(d); \
       faulty_disks = faulty_disks | BIT(d) } \
  :: d_step { ACCEPTANCES && !has_acceptance && failed_disks != 0 && \
              rollback_count == ROLLBACKS && CONTAINS(LIVE_MEMBERS & outdated_disks, d) -> \
       accept_salvage(d) } \
  :: d_step { has_acceptance && CONTAINS(failed_disks, d) -> \
       REPORT_REACHED(expected_value != UNKNOWN_VALUE, return_after_acceptance); \
       failed_disks = 0; restart_server(d) } \
  :: d_step { SALVAGES && CAN_FAULT(d) -> \
       printf("%c is salvaged\n", 'A' + d); restart_server(d); \
       faulty_disks = faulty_disks | BIT(d); salvaged_disks = salvaged_disks | BIT(d) } \
  :: d_step { REVERSIONS && CAN_FAULT(d) && CONTAINS(LIVE_MEMBERS, d) -> \
       revert_corrupt_block(d) } \
  SAVE_STEP(d, 0) SAVE_STEP(d, 1) READ_STEPS(d) \
  SYNCHRONIZATION_STEP(d, 0) SYNCHRONIZATION_STEP(d, 1) SYNCHRONIZATION_STEP(d, 2) \
  SYNCHRONIZATION_STEP(d, 3) SYNCHRONIZATION_STEP(d, 4)

#define IS_AT_REST (next_set == 0 && (LIVE_MEMBERS & verified_disks) == current_set)

active proctype run_cluster() {
end:
  do
  :: d_step { !has_takeover && pending_version == 0 && issued_version < 2 ->
       j = issued_version + 1; start_write(j, j) }
  :: d_step { has_takeover && pending_version == 0 && issued_version < NEW_VERSION ->
       start_write(NEW_VERSION, NEW_VERSION) }
  :: d_step { pending_version != 0 && has_takeover == (pending_version == NEW_VERSION) ->
       acknowledge_write() }
  :: d_step { !has_takeover -> printf("takeover\n"); has_takeover = true }
  :: d_step { has_takeover && !is_settled && IS_AT_REST -> sweep_extent() }
  :: d_step { SNAPSHOTS && is_settled && !has_snapshot && issued_version < NEW_VERSION ->
       printf("snapshot\n"); has_snapshot = true; snapshot_expected_value = expected_value }
  :: d_step { MOVES && current_set == ABC && next_set == 0 ->
       printf("move from A to D starts\n"); next_set = BCD; joining_disks = BIT(3) }
  :: d_step { next_set != 0 && synchronized_disks == next_set && (failed_disks & next_set) == 0 ->
       cut_over() }
  :: d_step { faulty_disks != 0 && IS_AT_REST && SAVED_HOLDERS == current_set &&
              (saved_version < NEW_VERSION || !has_snapshot || head_disks == current_set) ->
       printf("the extent has recovered\n"); faulty_disks = 0 }
  :: d_step { map_loss_count < MAP_LOSSES ->
       printf("the map is rebuilt\n"); map_loss_count++; is_settled = false;
       verified_disks = 0; joining_disks = 0;
       for (i : 0 .. IMAGES - 1) { images[i].is_behind = 0 }
       skip }
  :: d_step { LIVE_MEMBERS == MEMBERS && (MEMBERS & ~verified_disks) != 0 ->
       evaluate_tables(4); CHECK(no_operator, can_synchronize && !is_ambiguous) }
  ROLLBACK_STEPS(0) ROLLBACK_STEPS(1) READ_STEPS(4)
  DISK_STEPS(0) DISK_STEPS(1) DISK_STEPS(2)
#if MOVES
  DISK_STEPS(3)
#endif
  od
}
