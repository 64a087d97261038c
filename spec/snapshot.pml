/* Snapshots of one block with three replicas. See README.md.
 *
 * A replica stores at most one record for each layer. A read with a limit yields the highest
 * version in the layers up to that limit. Writes and ballots are delayed arbitrarily, and the
 * writer can pause at any step. One writer stands for all sessions: a new session is a claim after
 * a failed write. */

#include "macros.pml"

mtype = {
  no_rule,
  snapshot_needs_settled, generation_aborts_pending, ready_needs_report, report_awaits_old_layer,
  failure_prevents_report, retry_keeps_layer, resend_takes_new_layer, adoption_commits_claim,
  claim_returns_layer, write_keeps_lower_layers, write_replaces_higher_layers,
  ballot_has_source_layer, hole_has_view_layer, reclaim_awaits_view, pending_is_boundary,
  read_needs_boundary, copy_at_every_limit, copy_awaits_view, hole_erases_at_every_limit,
  hole_is_no_write, revert_at_every_limit, floor_keeps_covering_trim, deletion_is_stored_first,
  rebuild_drops_pending, boundary_precedes_new_layer
};
mtype = { all_properties, current_head, complete_snapshot, stable_snapshot, snapshot_copies };
mtype:trust = { verified, restarted, no_witness };

#ifndef REMOVED_RULE
#define REMOVED_RULE no_rule
#endif
#ifndef PROPERTY
#define PROPERTY all_properties
#endif
/* Bounds the attempts to create a snapshot: 1 or 2. */
#ifndef SNAPSHOTS
#define SNAPSHOTS 1
#endif
#ifndef WRITES
#define WRITES 2
#endif
/* Bounds the versions that the writer sends, with retries and resends: at most 4. */
#ifndef SENDS
#define SENDS WRITES
#endif
/* The number of the write that is a trim, or 0. */
#ifndef TRIM
#define TRIM 0
#endif
/* Bounds the barriers, takeovers and releases. */
#ifndef BARRIERS
#define BARRIERS 0
#endif
/* At most 2. */
#ifndef BALLOTS
#define BALLOTS 0
#endif
/* Each of these is 0 or 1. The faults affect replica 0, and a rollback restarts all replicas. */
#ifndef LAG
#define LAG 0
#endif
#ifndef DELETION
#define DELETION 0
#endif
#ifndef FLOOR
#define FLOOR 0
#endif
#ifndef REPLACEMENT
#define REPLACEMENT 0
#endif
#ifndef ROLLBACK
#define ROLLBACK 0
#endif
#ifndef SALVAGE
#define SALVAGE 0
#endif
#ifndef REBUILD
#define REBUILD 0
#endif

#define HAS_RULE(rule) (REMOVED_RULE != rule)
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define BIT(number) (1 << (number))
#define HAS_BIT(mask, number) (((mask) >> (number)) & 1)
#define HEAD_LIMIT SNAPSHOTS
#define LAYER_COUNT (SNAPSHOTS + 1)
#define NO_LAYER 255
/* Ballots and writes have even versions, and a floor lies between two of them. */
#define BALLOT_VERSION(number) (16 * generation + 2 * (number))
#define WRITE_VERSION(write_generation, number) (16 * (write_generation) + 6 + 2 * (number))
/* A record is a version and its contents, which are 0 or the number of a write. */
#define MAKE_RECORD(version, contents) (4 * (version) + (contents))
#define VERSION(record) ((record) / 4)
#define CONTENTS(record) ((record) % 4)
#define GENERATION(record) (VERSION(record) / 16)
#define IS_FENCED(record, by_generation) (VERSION(record) < WRITE_VERSION(by_generation, 0))
#define RECORD(d, layer) records[(d) * LAYER_COUNT + (layer)]
/* Reduction: replicas 1 and 2 share a view, so that a read quorum can lag behind replica 0. */
#define VIEW(d) ((d) > 0)
#define IS_VIEW_CURRENT(v) (view_head[v] == head_layer && view_boundaries[v] == LISTED_BOUNDARIES)
#define LISTED_BOUNDARIES (HAS_RULE(pending_is_boundary) -> boundaries : boundaries & ~pending)
/* The limits at which a replica keeps the block: its view's boundaries, and any later one. */
#define IS_LIMIT(d, limit) \
  ((limit) == HEAD_LIMIT || HAS_BIT(view_boundaries[VIEW(d)], limit) || \
   ((limit) >= view_head[VIEW(d)] && HAS_RULE(reclaim_awaits_view)))
#define ANSWERS_AT(d, limit) \
  (trust[d] == verified && \
   (HAS_BIT(view_boundaries[VIEW(d)], limit) || !HAS_RULE(read_needs_boundary)))
#define ARE_ALL_VERIFIED (trust[0] == verified && trust[1] == verified && trust[2] == verified)
#define ARE_HEADS_EQUAL (head[0] == head[1] && head[1] == head[2])
#define LOWEST_HEAD MIN(head[0], MIN(head[1], head[2]))
#define READ_FLOOR MAX(MIN(head[0], head[1]), MIN(MAX(head[0], head[1]), head[2]))

/* The volume record. The sets of boundaries are bit masks, and `pending` has at most one bit. */
byte generation = 1, settled_generation = 1, claimed_generation = 1;
byte head_layer, boundaries, pending, ready;
/* The highest layer of any history, and the copy of the record that the disks store. */
byte last_layer, stored_head, stored_boundaries, stored_ready;

short records[3 * LAYER_COUNT], image[LAYER_COUNT];
/* The result of a read without a limit, which check_state derives from the records. */
short head[3];
byte version_floor[3], image_floor, view_head[2], view_boundaries[2];
mtype:trust trust[3] = verified;
/* Reduction: only a promise or a sweep fences, and reaches all replicas at once. */
byte fenced_generation, write_fence;

byte writer_generation = 1, writer_layer, write_count, write_layer;
bool is_writing, is_sent, has_unknown_write;
/* A replica can receive these at any time. It accepts only the ballot that it promised last. */
short sent_record[SENDS], ballot;
byte sent_layer[SENDS], sent_count, ballot_layer, ballot_count;

/* Bit masks of the contents that the head and the pending snapshot may have. */
byte permitted_head = 1, permitted_snapshot;
/* One more than the contents of each snapshot that has been ready. */
byte expected_contents[LAYER_COUNT];
byte barrier_count;
bool has_image, has_had_fault, has_had_rebuild;

hidden byte disk, layer, limit, found_layer, winner_layer, is_needed, is_covering;
hidden short found, winner, answer[3];

/* Sets `found` and `found_layer`. A block without a record is a hole at the floor. */
inline read_record(d, read_limit) {
  found = MAKE_RECORD(version_floor[d], 0);
  found_layer = NO_LAYER;
  for (layer : 0 .. read_limit) {
    WHEN(RECORD(d, layer) > 0, found = RECORD(d, layer); found_layer = layer)
  }
}

/* Write-if-newer. The versions of a replica's records ascend with their layers. */
inline store_record(d, new_layer, record) {
  read_record(d, new_layer);
  if
  :: VERSION(record) > VERSION(found) ->
     for (layer : 0 .. HEAD_LIMIT) {
       WHEN(RECORD(d, layer) < record &&
                (layer > new_layer -> HAS_RULE(write_replaces_higher_layers)
                                    : !HAS_RULE(write_keeps_lower_layers)),
            RECORD(d, layer) = 0)
     }
     RECORD(d, new_layer) = record
  :: else
  fi
}

inline erase_records(d, highest_layer) {
  for (layer : 0 .. highest_layer) { RECORD(d, layer) = 0 }
}

/* Reduction: a replica reclaims as early as its view permits. */
inline reclaim_records(d) {
  is_needed = false;
  for (limit : 0 .. HEAD_LIMIT) {
    layer = HEAD_LIMIT - limit;
    is_needed = is_needed || IS_LIMIT(d, layer);
    WHEN(RECORD(d, layer) > 0, RECORD(d, layer) = is_needed * RECORD(d, layer); is_needed = false)
  }
  is_covering = false;
  for (layer : 0 .. HEAD_LIMIT) {
    WHEN(!is_covering && CONTENTS(RECORD(d, layer)) == 0 &&
             VERSION(RECORD(d, layer)) <= version_floor[d],
         RECORD(d, layer) = 0);
    is_covering = is_covering || (RECORD(d, layer) > 0 && HAS_RULE(floor_keeps_covering_trim))
  }
}

inline advance_view(v) {
  view_head[v] = head_layer;
  view_boundaries[v] = LISTED_BOUNDARIES
}

inline read_replicas(answer_limit) {
  for (disk : 0 .. 2) { read_record(disk, answer_limit); answer[disk] = found }
}

inline check_quorum(d, e) {
  winner = MAX(answer[d], answer[e]);
  if
  :: limit == HEAD_LIMIT ->
     CHECK(current_head, trust[d] != verified || trust[e] != verified ||
                             HAS_BIT(permitted_head, CONTENTS(winner)))
  :: limit < HEAD_LIMIT && expected_contents[limit] > 0 ->
     CHECK(stable_snapshot, !ANSWERS_AT(d, limit) || !ANSWERS_AT(e, limit) ||
                                CONTENTS(winner) + 1 == expected_contents[limit]);
     CHECK(snapshot_copies, !HAS_BIT(ready, limit) || trust[d] != verified ||
                                CONTENTS(answer[d]) + 1 == expected_contents[limit]);
     REPORT_REACHED(HAS_BIT(ready, limit) && CONTENTS(winner) > 0 && VERSION(winner) % 16 == 2,
                    ballot_in_snapshot)
  :: else
  fi
}

/* Checks what every read quorum would return, at every limit. */
inline check_state() {
  WHEN(!LAG, advance_view(0); advance_view(1));
  for (disk : 0 .. 2) { reclaim_records(disk) }
  for (limit : 0 .. HEAD_LIMIT) {
    read_replicas(limit);
    check_quorum(0, 1); check_quorum(1, 2); check_quorum(2, 0)
  }
  for (disk : 0 .. 2) { head[disk] = answer[disk] }
}

#define WRITE_CONTENTS (write_count == TRIM -> 0 : write_count)
#define HAS_WRITE(d) (RECORD(d, write_layer) == sent_record[sent_count - 1])

inline send_write() {
  sent_record[sent_count] =
      MAKE_RECORD(WRITE_VERSION(writer_generation, sent_count), WRITE_CONTENTS);
  sent_layer[sent_count] = write_layer;
  sent_count++;
  is_sent = true
}

inline end_write() { is_writing = false; is_sent = false; write_layer = 0 }

inline step_writer() {
  if
  :: d_step {
       !is_writing && writer_generation > 0 && write_count < WRITES && sent_count < SENDS ->
       write_count++;
       is_writing = true;
       write_layer = writer_layer;
       permitted_head = permitted_head | BIT(WRITE_CONTENTS);
       WHEN(pending > 0, permitted_snapshot = permitted_snapshot | BIT(WRITE_CONTENTS));
       send_write()
     }
  /* A retry after a conflict or a write fence, or a resend under a new generation. */
  :: d_step {
       is_writing && sent_count < SENDS ->
       WHEN(!HAS_RULE(retry_keeps_layer) && is_sent, write_layer = writer_layer);
       REPORT_REACHED(!is_sent && ready > 0, resend_after_snapshot);
       send_write()
     }
  /* Reduction: an acknowledgement that arrives after a fence could have arrived before it. */
  :: d_step {
       is_sent && writer_generation >= fenced_generation && HAS_WRITE(0) && HAS_WRITE(1) &&
           HAS_WRITE(2) ->
       permitted_head = BIT(WRITE_CONTENTS);
       WHEN(!HAS_RULE(failure_prevents_report), has_unknown_write = false);
       end_write()
     }
  :: d_step { is_writing -> has_unknown_write = true; end_write() }
  :: d_step {
       writer_generation == generation && writer_layer < head_layer -> writer_layer = head_layer
     }
  :: d_step {
       writer_generation < generation ->
       writer_generation = generation;
       WHEN(HAS_RULE(adoption_commits_claim), claimed_generation = generation);
       WHEN(HAS_RULE(claim_returns_layer), writer_layer = head_layer);
       WHEN(is_writing && HAS_RULE(resend_takes_new_layer), write_layer = writer_layer);
       is_sent = false;
       has_unknown_write = false
     }
  fi
}

inline raise_generation(is_clean) {
  WHEN((is_clean) && settled_generation == generation, settled_generation++);
  generation++;
  WHEN(HAS_RULE(generation_aborts_pending),
       boundaries = boundaries & ~pending; pending = 0; permitted_snapshot = 0)
}

#define CAN_REPORT \
  (writer_generation == generation && writer_layer == head_layer && !has_unknown_write && \
   (!is_writing || write_layer == head_layer || !HAS_RULE(report_awaits_old_layer)))

inline delete_snapshot(boundary) {
  if
  :: d_step {
       DELETION && HAS_BIT(ready, boundary) ->
       ready = ready & ~BIT(boundary);
       /* Reduction: only a rebuild can tell the two commits of a deletion apart. */
       WHEN(!REBUILD, boundaries = boundaries & ~BIT(boundary))
     }
  :: d_step {
       HAS_BIT(boundaries & ~ready & ~pending, boundary) &&
           (!HAS_BIT(stored_ready, boundary) || !HAS_RULE(deletion_is_stored_first)) ->
       boundaries = boundaries & ~BIT(boundary)
     }
  fi
}

inline step_controller() {
  if
  :: d_step {
       last_layer < SNAPSHOTS && pending == 0 &&
           (settled_generation == generation || !HAS_RULE(snapshot_needs_settled)) ->
       pending = BIT((HAS_RULE(boundary_precedes_new_layer) -> last_layer : head_layer));
       boundaries = boundaries | pending;
       permitted_snapshot = permitted_head;
       last_layer++;
       head_layer = last_layer
     }
  :: d_step {
       pending > 0 && trust[1] == verified && trust[2] == verified &&
           (claimed_generation < generation || CAN_REPORT || !HAS_RULE(ready_needs_report)) ->
       limit = pending / 2;
       read_replicas(limit);
       winner = MAX(answer[1], answer[2]);
       CHECK(complete_snapshot, HAS_BIT(permitted_snapshot, CONTENTS(winner)));
       REPORT_REACHED(is_sent && writer_generation == generation, ready_beside_write);
       REPORT_REACHED(is_sent && writer_generation < generation, ready_beside_paused_writer);
       REPORT_REACHED(has_had_rebuild && CONTENTS(winner) > 0, ready_after_rebuild);
       expected_contents[limit] = CONTENTS(winner) + 1;
       ready = ready | pending; pending = 0; permitted_snapshot = 0
     }
  :: delete_snapshot(0)
  :: delete_snapshot(1)

  /* A barrier, an activation or an eviction. */
  :: d_step {
       barrier_count < BARRIERS -> barrier_count++; raise_generation(claimed_generation < generation)
     }
  /* A release. */
  :: d_step {
       barrier_count < BARRIERS && writer_generation == generation && !is_writing &&
           !has_unknown_write ->
       barrier_count++;
       raise_generation(true);
       writer_generation = 0
     }
  /* The sweep compares only the heads, which are final, decided or overwritten. */
  :: d_step {
       settled_generation < generation && ARE_ALL_VERIFIED &&
           ((ARE_HEADS_EQUAL && ballot <= head[0]) || !IS_FENCED(LOWEST_HEAD, generation)) ->
       fenced_generation = generation;
       settled_generation = generation
     }

  :: d_step {
       REBUILD && !has_had_rebuild ->
       stored_head = head_layer; stored_boundaries = boundaries; stored_ready = ready
     }
  /* A snapshot that the disks do not store as ready was never reported to its creator. */
  :: d_step {
       REBUILD && !has_had_rebuild ->
       has_had_rebuild = true;
       raise_generation(false);
       head_layer = stored_head;
       ready = stored_ready;
       boundaries = ready;
       WHEN(!HAS_RULE(rebuild_drops_pending) && stored_boundaries == 1 && ready == 0,
            boundaries = 1; pending = 1; permitted_snapshot = permitted_head);
       for (limit : 0 .. HEAD_LIMIT) { WHEN(!HAS_BIT(ready, limit), expected_contents[limit] = 0) }
       stored_head = 0; stored_boundaries = 0; stored_ready = 0;
       advance_view(0); advance_view(1)
     }
  fi
}

inline deliver_write(d, number) {
  d_step {
    number < sent_count && GENERATION(sent_record[number]) >= fenced_generation &&
        VERSION(sent_record[number]) > write_fence && sent_record[number] > head[d] ->
    store_record(d, sent_layer[number], sent_record[number])
  }
}

/* A reader that has not learned the settled generation can also start a ballot. */
inline promise_ballot(source) {
  d_step {
    ballot_count < BALLOTS && generation > 1 && ARE_ALL_VERIFIED && head[source] >= READ_FLOOR &&
        IS_FENCED(head[source], generation) && BALLOT_VERSION(ballot_count + 1) > write_fence ->
    ballot_count++;
    fenced_generation = generation;
    read_record(source, HEAD_LIMIT);
    ballot = MAKE_RECORD(BALLOT_VERSION(ballot_count), CONTENTS(found));
    ballot_layer = (found_layer == NO_LAYER -> HAS_RULE(hole_has_view_layer) * view_head[VIEW(source)]
                                             : HAS_RULE(ballot_has_source_layer) * found_layer)
  }
}

/* Copies from replicas `d` and `e`, which are verified, or witnesses together. */
inline synchronize_replica(target, d, e) {
  d_step {
    (trust[target] != verified || version_floor[target] < MAX(version_floor[d], version_floor[e])) &&
        trust[d] != no_witness && trust[e] != no_witness &&
        (IS_VIEW_CURRENT(VIEW(target)) || !HAS_RULE(copy_awaits_view) ||
         (view_head[0] == view_head[1] && view_boundaries[0] == view_boundaries[1])) ->
    for (limit : 0 .. HEAD_LIMIT) { WHEN(IS_LIMIT(target, limit), copy_record(target, d, e)) }
    version_floor[target] = MAX(version_floor[target], MAX(version_floor[d], version_floor[e]));
    REPORT_REACHED(trust[d] == restarted && trust[e] == restarted && ready > 0, witness_copy);
    trust[target] = verified
  }
}

#define APPLIES_AT_LIMIT(rule) (limit == HEAD_LIMIT || HAS_RULE(rule))

inline copy_record(target, d, e) {
  read_record(d, limit);
  winner = found; winner_layer = found_layer;
  read_record(e, limit);
  WHEN(found > winner, winner = found; winner_layer = found_layer);
  do
  :: read_record(target, limit);
     if
     :: SALVAGE && trust[target] == no_witness && found_layer != NO_LAYER && found > winner &&
            GENERATION(found) < fenced_generation && APPLIES_AT_LIMIT(revert_at_every_limit) ->
        REPORT_REACHED(HAS_BIT(ready, limit), reversion_in_snapshot);
        RECORD(target, found_layer) = 0
     :: else -> break
     fi
  od;
  if
  :: winner > found && winner_layer != NO_LAYER && APPLIES_AT_LIMIT(copy_at_every_limit) ->
     REPORT_REACHED(HAS_BIT(ready, limit) && head[d] > winner, retained_copy);
     store_record(target, winner_layer, winner)
  :: winner > found && winner_layer == NO_LAYER && APPLIES_AT_LIMIT(hole_erases_at_every_limit) ->
     REPORT_REACHED(HAS_BIT(ready, limit) && CONTENTS(found) > 0, hole_in_snapshot);
     erase_records(target, limit);
     WHEN(!HAS_RULE(hole_is_no_write), store_record(target, 0, winner))
  :: else
  fi
}

inline step_replica(replica, first_peer, second_peer) {
  if
  :: deliver_write(replica, 0)
#if SENDS > 1
  :: deliver_write(replica, 1)
#endif
#if SENDS > 2
  :: deliver_write(replica, 2)
#endif
#if SENDS > 3
  :: deliver_write(replica, 3)
#endif
#if BALLOTS > 0
  :: promise_ballot(replica)
  :: d_step {
       ballot > 0 && GENERATION(ballot) >= fenced_generation ->
       store_record(replica, ballot_layer, ballot)
     }
#endif
#if FLOOR || REPLACEMENT || ROLLBACK || SALVAGE
  :: synchronize_replica(replica, first_peer, second_peer)
#endif
#if ROLLBACK
  :: synchronize_replica(replica, replica, first_peer)
  :: synchronize_replica(replica, replica, second_peer)
#endif
  fi
}

/* The fence, the comparison of the heads and the first installation. The fence is a new epoch. */
inline raise_floor(d) {
  d_step {
    FLOOR && write_fence == 0 && ARE_ALL_VERIFIED && LOWEST_HEAD > 0 &&
        settled_generation == generation ->
    write_fence = VERSION(LOWEST_HEAD) + (ARE_HEADS_EQUAL -> 1 : -1);
    version_floor[d] = write_fence;
    ballot = 0; ballot_layer = 0;
    advance_view(0); advance_view(1)
  }
}

inline empty_replica() {
  has_had_fault = true;
  erase_records(0, HEAD_LIMIT);
  version_floor[0] = 0;
  trust[0] = no_witness;
  advance_view(0)
}

/* A salvage can find the slot of any write that was sent, even if its record was never committed. */
inline salvage_replica(slot_mask) {
  d_step {
    SALVAGE && !has_had_fault && slot_mask < BIT(sent_count) ->
    empty_replica();
    for (limit : 0 .. SENDS - 1) {
      WHEN(HAS_BIT(slot_mask, limit) && CONTENTS(sent_record[limit]) > 0,
           store_record(0, sent_layer[limit], sent_record[limit]))
    }
    skip
  }
}

inline step_faults() {
  if
  :: d_step { REPLACEMENT && !has_had_fault -> empty_replica() }
#if SALVAGE
  :: salvage_replica(0) :: salvage_replica(1) :: salvage_replica(2) :: salvage_replica(3)
  :: salvage_replica(4) :: salvage_replica(5) :: salvage_replica(6) :: salvage_replica(7)
#endif
  :: d_step {
       ROLLBACK && !has_had_fault && !has_image ->
       for (layer : 0 .. HEAD_LIMIT) { image[layer] = RECORD(0, layer) }
       image_floor = version_floor[0];
       has_image = true
     }
  :: d_step {
       has_image ->
       for (layer : 0 .. HEAD_LIMIT) { RECORD(0, layer) = image[layer]; image[layer] = 0 }
       version_floor[0] = image_floor; image_floor = 0;
       has_image = false; has_had_fault = true;
       trust[0] = restarted; trust[1] = restarted; trust[2] = restarted;
       advance_view(0); advance_view(1)
     }
  fi
}

active proctype run_snapshots() {
end:
  do
  :: atomic {
       if
       :: step_writer()
       :: step_controller()
       :: step_replica(0, 1, 2)
       :: step_replica(1, 2, 0)
       :: step_replica(2, 0, 1)
       :: raise_floor(0)
       :: raise_floor(1)
       :: step_faults()
       :: d_step { !IS_VIEW_CURRENT(0) -> advance_view(0) }
       :: d_step { !IS_VIEW_CURRENT(1) -> advance_view(1) }
       fi;
       d_step { check_state(); skip }
     }
  od
}
