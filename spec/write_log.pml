/* The write log, for one block of one disk; see README.md. The disk binds to rings, logs
 * writes, destages them and commits its journal one record at a time. A request to a ring can take
 * any time. A power loss stores any subset of its pages, and garbles up to one header. */

#ifndef WRITE_COUNT
#define WRITE_COUNT 2
#endif
#ifndef RING_COUNT
#define RING_COUNT 1
#endif
#ifndef RING_SIZE
#define RING_SIZE 4
#endif
/* Of all rings, without the first listing of a stream. */
#ifndef REQUESTS
#define REQUESTS 4
#endif
#ifndef CRASHES
#define CRASHES 1
#endif
/* Damaged headers and blocks. */
#ifndef DAMAGES
#define DAMAGES 0
#endif
/* A crash can also replace a ring by a blank one, or outlast the ring's wait for the disk. */
#ifndef LOSSES
#define LOSSES 0
#endif
/* Openings of the disk while its rings are missing, but intact. */
#ifndef LATE_RINGS
#define LATE_RINGS 0
#endif
/* Openings that cannot store their frames, and serve them from memory. */
#ifndef DEFERRALS
#define DEFERRALS 0
#endif
/* Drops, floors, reversions, trims and ballots. */
#ifndef OPERATIONS
#define OPERATIONS 0
#endif
/* The bindings after the first one. */
#ifndef BINDINGS
#define BINDINGS 0
#endif
#ifndef STALLS
#define STALLS 0
#endif
#ifndef RELOCATIONS
#define RELOCATIONS 0
#endif
/* A reopened ring continues with its frames before the disk has replayed them. */
#ifndef RESUMPTIONS
#define RESUMPTIONS 0
#endif
#ifndef REMOVED_RULE
#define REMOVED_RULE no_rule
#endif
#ifndef PROPERTY
#define PROPERTY all_properties
#endif

/* README.md describes each rule. */
mtype:rule = {
  no_rule,
  acknowledge_after_mark, one_request_at_a_time, unmarked_frame_discarded, damaged_frame_is_corrupt,
  unknown_frame_loses_log, end_needs_proof, unlisted_stream_is_lost, stream_listed_before_binding,
  binding_before_append, unbind_after_destaging, close_after_commit, release_after_commit,
  position_after_records, ring_keeps_live_frames, relocation_keeps_old_frame, ring_awaits_replay,
  restart_repairs_headers, replay_if_newer, replay_from_position,
  drop_cancels_frames, floor_awaits_frames, reversion_awaits_frames,
  missing_ring_stays_bound, ring_awaits_late_replay, operation_cancels_missing_frames,
  deferred_replay_stays_bound, ring_awaits_deferred_replay, operation_awaits_deferred_replay,
  drop_cancels_deferred_frames,
  resumption_keeps_frames, resumption_empties_torn_frames, resumption_keeps_damage,
  resumption_repairs_before_mark, resumption_spares_end, lost_ring_does_not_resume
};
mtype:property = { all_properties, no_reversion, no_resurrection, no_false_error };

#define HAS_RULE(name) (REMOVED_RULE != name)
#include "macros.pml"

#define HOLE 0
#define DATA 1
#define LOST 2
/* The state after a prefix of the journal. */
typedef Journal {
  byte version; byte contents; byte floor; byte first_replayed; byte first_uncancelled;
  byte stream[RING_COUNT]; byte stream_position[RING_COUNT]; bool is_salvaged;
  /* Only for the properties: a drop or a reversion has ended the versions up to this one. */
  byte ended_version
}
#define QUEUE_SIZE 3
/* Element 0 is durable, and element `queued_count` has been appended last. */
Journal journal[QUEUE_SIZE + 1];
byte queued_count;
#define DURABLE journal[0]
#define APPENDED journal[queued_count]
#define RELEASED journal[(HAS_RULE(release_after_commit) -> 0 : queued_count)]

#define IDENTITY(stream, number, version) ((stream) * 64 + (number) * 8 + (version))
/* The identity of a torn frame that a resumed ring has emptied. */
#define VOID IDENTITY(0, 0, 1)
typedef Header {
  bool is_invalid; bool has_damaged_block; byte sequence; byte request_start; byte request_end;
  byte first_retained; byte stream; byte identity; byte previous[2]
}
Header headers[RING_COUNT * RING_SIZE];
#define HEADER(r, s) headers[(r) * RING_SIZE + (s) % RING_SIZE]
#define IS_NEW(r, s) (!HEADER(r, s).is_invalid && HEADER(r, s).sequence == (s))

#define READ_ONLY 0
#define RESTARTING 1
#define ACTIVE 2
typedef Ring {
  byte phase; byte next_sequence; byte stream; byte listed_stream;
  /* The request in progress, and the one before it. */
  byte size; byte first_retained; byte written_stream; byte identity[2]; byte previous[2]
}
Ring rings[RING_COUNT];
/* A resumed ring has yet to start its first mark. */
bool is_marking[RING_COUNT];
/* Before that, the sequences of the torn frames that it has yet to empty. Only ring 0 resumes. */
byte torn[2];

#define QUEUED 1
#define SENT 2
#define LOGGED 3
#define STORED 4
typedef Frame { byte state; byte version; byte ring; byte sequence; bool is_damaged }
/* By frame number. The disk has released those below `first_live`. While the disk is closed, they
 * are the frames that a resumed ring has found. */
Frame frames[WRITE_COUNT];
byte frame_count; byte first_live;

bool is_open = true; bool is_replayed; bool has_fault; bool has_missing_ring; byte late_ring_count;
byte last_version; byte acknowledged_version; bool is_data_acknowledged;
byte write_count; byte request_count; byte crash_count; byte damage_count; byte loss_count;
byte operation_count; byte stream_count; byte stall_count; byte relocation_count;
byte resumption_count;
/* The open disk has `deferred_version` only in memory and in its ring. */
bool is_deferring; byte deferred_version; byte deferred_contents; byte deferral_count;
/* Its ring has a replayable frame, which the journal can supersede. */
bool has_deferred_frame;
hidden byte i, j, s, last, end, required_end, identity, is_lost, is_damaged, is_replayable;

inline copy_journal(to, from) {
  to.version = from.version; to.contents = from.contents; to.floor = from.floor;
  to.first_replayed = from.first_replayed; to.first_uncancelled = from.first_uncancelled;
  to.is_salvaged = from.is_salvaged; to.ended_version = from.ended_version;
  for (j : 0 .. RING_COUNT - 1) {
    to.stream[j] = from.stream[j]; to.stream_position[j] = from.stream_position[j]
  }
}
hidden Journal empty_journal;
#define CAN_APPEND(count) (queued_count + (count) <= QUEUE_SIZE)
inline append_record() { copy_journal(journal[queued_count + 1], APPENDED); queued_count++ }
#define IS_NEWER(v) ((v) > APPENDED.version && (APPENDED.contents != HOLE || (v) > APPENDED.floor))
inline acknowledge(shown_version, is_shown_data) {
  WHEN(shown_version > acknowledged_version,
       acknowledged_version = shown_version; is_data_acknowledged = is_shown_data)
}
#define HAS_LIVE_FRAME (first_live < frame_count)

inline store_header(r, k) {
  s = rings[r].next_sequence + k;
  HEADER(r, s).is_invalid = false; HEADER(r, s).sequence = s;
  HEADER(r, s).request_start = rings[r].next_sequence;
  HEADER(r, s).request_end = rings[r].next_sequence + rings[r].size;
  HEADER(r, s).first_retained = rings[r].first_retained;
  HEADER(r, s).stream = rings[r].written_stream; HEADER(r, s).identity = rings[r].identity[k];
  HEADER(r, s).previous[0] = rings[r].previous[0]; HEADER(r, s).previous[1] = rings[r].previous[1];
  HEADER(r, s).has_damaged_block =
    rings[r].identity[k] != 0 && frames[rings[r].identity[k] / 8 % 8].is_damaged
}

/* Starts a request with up to `limit` queued frames, or a pure mark. Does nothing in a full ring. */
inline start_request(r, limit, is_relocating) {
  last = rings[r].next_sequence;
  for (i : first_live .. frame_count - 1) {
    WHEN(frames[i].ring == r && frames[i].sequence != 0 && frames[i].sequence < last &&
         i >= RELEASED.stream_position[r],
         last = frames[i].sequence)
  }
  end = (HAS_RULE(ring_keeps_live_frames) -> last : rings[r].next_sequence) + RING_SIZE;
  WHEN(rings[r].next_sequence < end,
    for (i : first_live .. frame_count - 1) {
      s = rings[r].next_sequence + rings[r].size;
      WHEN(frames[i].ring == r && frames[i].state == (is_relocating -> LOGGED : QUEUED) &&
           rings[r].size < limit && s < end && (rings[r].size == 0 || s % RING_SIZE != 0),
        rings[r].identity[rings[r].size] = IDENTITY(rings[r].stream, i, frames[i].version);
        rings[r].size++;
        WHEN(!is_relocating, frames[i].state = SENT);
        WHEN(!is_relocating || !HAS_RULE(relocation_keeps_old_frame), frames[i].sequence = s))
    }
    rings[r].size = MAX(rings[r].size, 1); rings[r].written_stream = rings[r].stream;
    rings[r].first_retained = (HAS_RULE(relocation_keeps_old_frame) || !is_relocating -> last
                                                                      : rings[r].next_sequence))
}

inline mark_frame(r, marked, marked_sequence) {
  j = marked / 8 % 8;
  WHEN(marked > VOID && marked / 64 == rings[r].stream && j >= first_live,
    REPORT_REACHED(frames[j].state == LOGGED, relocated_frame);
    REPORT_REACHED(frames[j].state == STORED, late_frame);
    frames[j].sequence = marked_sequence;
    WHEN(frames[j].state == SENT, frames[j].state = LOGGED; acknowledge(frames[j].version, true)))
}

inline complete_request(r) {
  end = rings[r].next_sequence - (rings[r].previous[1] != 0 -> 2 : 1);
  for (i : 0 .. 1) {
    WHEN(i < rings[r].size, store_header(r, i));
    if
    :: HAS_RULE(acknowledge_after_mark) -> mark_frame(r, rings[r].previous[i], end + i)
    :: else -> mark_frame(r, rings[r].identity[i], rings[r].next_sequence + i)
    fi
  }
  for (i : 0 .. 1) { rings[r].previous[i] = rings[r].identity[i]; rings[r].identity[i] = 0 }
  rings[r].next_sequence = rings[r].next_sequence + rings[r].size; rings[r].size = 0;
  rings[r].listed_stream = rings[r].written_stream;
  rings[r].first_retained = 0; rings[r].written_stream = 0;
  REPORT_REACHED(rings[r].next_sequence > 2 * RING_SIZE + 1 && crash_count == 0, wrap_around)
}

inline find_last_header(r) {
  last = 0;
  for (i : 0 .. RING_SIZE - 1) {
    WHEN(!HEADER(r, i).is_invalid, last = MAX(last, HEADER(r, i).sequence))
  }
}

inline find_end(r) {
  find_last_header(r);
  end = HEADER(r, last).request_end;
  /* An old header proves that the last request was not marked, and may be incomplete. */
  required_end = (HEADER(r, end).is_invalid || !HAS_RULE(unmarked_frame_discarded) -> end
                                                            : HEADER(r, last).request_start);
  WHEN(HAS_RULE(end_needs_proof) && HEADER(r, end).is_invalid && HEADER(r, end + 1).is_invalid,
       is_lost = true)
}

/* Sets `identity` and `is_damaged` for the sequence `s`. The identity 255 is unknown. */
inline scan_frame(r) {
  identity = 255; is_damaged = !IS_NEW(r, s) || HEADER(r, s).has_damaged_block;
  WHEN(IS_NEW(r, s), identity = HEADER(r, s).identity);
  for (i : s + 1 .. end - 1) {
    j = HEADER(r, i).request_start - (HEADER(r, i).previous[1] != 0 -> 2 : 1);
    WHEN(IS_NEW(r, i) && j <= s && s < HEADER(r, i).request_start && !IS_NEW(r, s),
         identity = HEADER(r, i).previous[s - j])
  }
  WHEN(is_damaged && (s >= required_end || !HAS_RULE(damaged_frame_is_corrupt)), identity = 0);
  WHEN(identity == 255 && HAS_RULE(unknown_frame_loses_log), is_lost = true)
}

inline replay_ring(r) {
  find_end(r);
  WHEN(HAS_RULE(unlisted_stream_is_lost) &&
       (last == 0 || HEADER(r, last).stream != DURABLE.stream[r]), is_lost = true);
  for (s : (last == 0 -> end : HEADER(r, last).first_retained) .. end - 1) {
    scan_frame(r);
    j = identity % 8;
    is_replayable = identity != 255 && identity / 64 == DURABLE.stream[r] &&
         (identity / 8 % 8 >= DURABLE.stream_position[r] || !HAS_RULE(replay_from_position)) &&
         identity / 8 % 8 >= DURABLE.first_uncancelled;
    WHEN(is_replayable && is_deferring, has_deferred_frame = true);
    WHEN(is_replayable &&
         (IS_NEWER(j) || (j == APPENDED.version && APPENDED.contents == LOST && !is_damaged) ||
          !HAS_RULE(replay_if_newer)),
      APPENDED.version = j; APPENDED.contents = (is_damaged -> LOST : DATA);
      REPORT_REACHED(is_damaged, corrupt_block); REPORT_REACHED(crash_count > 1, second_replay))
  }
}

inline clear_frames() {
  for (i : 0 .. WRITE_COUNT - 1) {
    frames[i].state = 0; frames[i].version = 0; frames[i].ring = 0; frames[i].sequence = 0;
    frames[i].is_damaged = false
  }
  frame_count = 0; first_live = 0
}

inline repair_headers(r, spared_position) {
  for (i : 0 .. RING_SIZE - 1) {
    WHEN(HEADER(r, i).is_invalid && i != (spared_position) && HAS_RULE(restart_repairs_headers),
         HEADER(r, i).is_invalid = false; HEADER(r, i).sequence = 0)
  }
  skip
}

/* Continues the ring after its last request, with the frames that it retains. Until the disk opens,
 * pure marks stand for the requests of other disks. Does nothing if the ring is lost. */
inline resume_ring(r) {
  is_lost = false; find_end(r);
  for (s : HEADER(r, last).first_retained .. end - 1) { scan_frame(r) }
  WHEN(last != 0 && (!is_lost || !HAS_RULE(lost_ring_does_not_resume)),
    resumption_count++; rings[r].phase = RESTARTING; rings[r].next_sequence = end;
    rings[r].stream = HEADER(r, last).stream;
    for (s : HEADER(r, last).first_retained .. end - 1) {
      scan_frame(r); j = identity / 8 % 8;
      WHEN(identity == 255 || identity / 64 != rings[r].stream || identity == 0, identity = VOID);
      WHEN(s >= HEADER(r, last).request_start && HEADER(r, last).identity != 0,
           rings[r].previous[s - HEADER(r, last).request_start] = identity);
      WHEN(s >= required_end && is_damaged && HAS_RULE(resumption_empties_torn_frames) &&
           (!IS_NEW(r, s) || HEADER(r, s).identity > VOID),
        if
        :: IS_NEW(r, s) && torn[0] != 0 -> torn[1] = s
        :: else -> torn[1] = torn[0]; torn[0] = s
        fi);
      WHEN(identity != VOID && HAS_RULE(resumption_keeps_frames),
        frames[j].is_damaged = is_damaged && (frames[j].state == 0 || frames[j].is_damaged);
        WHEN(frames[j].state == 0 || s < HEADER(r, last).request_start, frames[j].sequence = s);
        frames[j].state = (is_damaged && !HAS_RULE(resumption_keeps_damage) -> 0 : LOGGED);
        WHEN(frames[j].state == 0, frames[j].sequence = 0);
        frames[j].version = identity % 8; frames[j].ring = r; frame_count = MAX(frame_count, j + 1))
    }
    s = (rings[r].previous[0] != 0 && HAS_RULE(resumption_spares_end) -> end % RING_SIZE : RING_SIZE);
    WHEN(HAS_RULE(resumption_repairs_before_mark) || rings[r].previous[0] == 0, repair_headers(r, s));
    is_marking[r] = rings[r].previous[0] != 0;
    REPORT_REACHED(torn[1] != 0, two_torn_frames))
}

inline empty_torn_frame(r) {
  find_last_header(r); s = torn[0];
  HEADER(r, s).request_start = HEADER(r, last).request_start;
  HEADER(r, s).request_end = HEADER(r, last).request_end;
  HEADER(r, s).first_retained = HEADER(r, last).first_retained;
  HEADER(r, s).stream = HEADER(r, last).stream;
  HEADER(r, s).previous[0] = HEADER(r, last).previous[0];
  HEADER(r, s).previous[1] = HEADER(r, last).previous[1];
  HEADER(r, s).is_invalid = false; HEADER(r, s).sequence = s; HEADER(r, s).identity = VOID;
  torn[0] = torn[1]; torn[1] = 0
}

/* A hidden variable is valid only within one d_step, because backtracking does not restore it. */
inline tear_frame(r, k) {
  if
  :: d_step { k < rings[r].size -> store_header(r, k) }
  :: d_step { k < rings[r].size -> store_header(r, k); HEADER(r, s).has_damaged_block = true }
  :: k < rings[r].size -> HEADER(r, rings[r].next_sequence + k).has_damaged_block = true
  :: k < rings[r].size && !has_garbled_header ->
     has_garbled_header = true; HEADER(r, rings[r].next_sequence + k).is_invalid = true
  :: true
  fi
}

inline cut_power(r) {
  tear_frame(r, 0); tear_frame(r, 1);
  if
  :: r == 0 && torn[0] != 0 -> HEADER(r, torn[0]).is_invalid = true
  :: true
  fi;
  WHEN(!HAS_RULE(one_request_at_a_time) && rings[r].size > 0 && rings[r].previous[0] != 0,
       HEADER(r, rings[r].next_sequence - 1).has_damaged_block = true);
  d_step {
    rings[r].phase = READ_ONLY; rings[r].next_sequence = 0; rings[r].stream = 0;
    rings[r].listed_stream = 0; rings[r].size = 0; rings[r].first_retained = 0;
    rings[r].written_stream = 0; is_marking[r] = false; torn[0] = 0; torn[1] = 0;
    for (i : 0 .. 1) { rings[r].identity[i] = 0; rings[r].previous[i] = 0 }
    skip
  }
}

#define CAN_REQUEST(r) (rings[r].phase == ACTIVE && rings[r].size == 0 && request_count < REQUESTS)
#define LOGS_TO(r) (HAS_LIVE_FRAME && (frames[first_live].ring == r || frames[frame_count - 1].ring == r))
#define IS_BOUND(r) (rings[r].stream != 0 && APPENDED.stream[r] == rings[r].stream && \
                     (DURABLE.stream[r] == rings[r].stream || !HAS_RULE(binding_before_append)))
#define RING_STEPS(r) \
  :: d_step { CAN_REQUEST(r) -> request_count++; start_request(r, 1, false) } \
  :: d_step { CAN_REQUEST(r) -> request_count++; start_request(r, 2, false) } \
  :: d_step { CAN_REQUEST(r) && relocation_count < RELOCATIONS -> \
       relocation_count++; request_count++; start_request(r, 2, true) } \
  :: d_step { rings[r].size > 0 -> complete_request(r) } \
  :: d_step { is_open && rings[r].phase == ACTIVE && rings[r].stream == 0 && rings[r].size == 0 && \
              stream_count <= BINDINGS -> \
       stream_count++; rings[r].stream = stream_count; start_request(r, 0, false) } \
  :: d_step { is_open && rings[r].stream != 0 && APPENDED.stream[r] == 0 && !is_unbinding[r] && \
              CAN_APPEND(1) && \
              (rings[r].listed_stream == rings[r].stream || !HAS_RULE(stream_listed_before_binding)) -> \
       append_record(); APPENDED.stream[r] = rings[r].stream } \
  :: d_step { is_open && IS_BOUND(r) && write_count < WRITE_COUNT -> \
       write_count++; last_version++; frames[frame_count].state = QUEUED; \
       frames[frame_count].version = last_version; frames[frame_count].ring = r; frame_count++; \
       REPORT_REACHED(r == 1 && LOGS_TO(0), two_rings) } \
  :: d_step { BINDINGS + LOSSES > 0 && is_open && IS_BOUND(r) && CAN_APPEND(1) && \
              (!LOGS_TO(r) || !HAS_RULE(unbind_after_destaging)) -> \
       append_record(); APPENDED.stream[r] = 0; is_unbinding[r] = true } \
  :: d_step { is_unbinding[r] && (queued_count == 0 || !HAS_RULE(close_after_commit)) -> \
       is_unbinding[r] = false; rings[r].stream = 0 } \
  :: d_step { rings[r].phase == READ_ONLY && \
              (is_open || loss_count < LOSSES || !HAS_RULE(ring_awaits_replay)) && \
              (!has_missing_ring || !HAS_RULE(ring_awaits_late_replay)) && \
              (!is_deferring || !HAS_RULE(ring_awaits_deferred_replay)) && \
              (crash_count < CRASHES || crash_count == 0) -> \
       WHEN(!is_open && HAS_RULE(ring_awaits_replay), loss_count++; has_fault = true); \
       find_last_header(r); rings[r].phase = RESTARTING; \
       rings[r].next_sequence = (last == 0 -> 1 : last / RING_SIZE + 2) * RING_SIZE; \
       start_request(r, 0, false) } \
  :: d_step { rings[r].phase == READ_ONLY && !is_open && !is_replayed && \
              r == 0 && resumption_count < RESUMPTIONS -> resume_ring(r) } \
  :: d_step { r == 0 && torn[0] != 0 -> empty_torn_frame(r) } \
  :: d_step { is_marking[r] && torn[0] == 0 -> is_marking[r] = false; start_request(r, 0, false) } \
  :: d_step { rings[r].phase == RESTARTING && rings[r].size == 0 && !is_marking[r] && torn[0] == 0 -> \
       repair_headers(r, RING_SIZE); rings[r].phase = ACTIVE } \
  :: d_step { !is_open && !is_replayed && loss_count < LOSSES && rings[r].size == 0 -> \
       loss_count++; has_fault = true; \
       for (i : 0 .. RING_SIZE - 1) { HEADER(r, i).is_invalid = false; HEADER(r, i).sequence = 0 }; skip }

/* Reduction: damage matters only to a replay, so it happens while the power is off. */
#define DAMAGE_STEP(p, field) \
  :: d_step { !is_open && !is_replayed && rings[0].stream == 0 && \
              damage_count < DAMAGES && (p) < RING_SIZE -> \
       damage_count++; has_fault = true; headers[(p) % RING_SIZE].field = true }
#define DAMAGE_STEPS(p) DAMAGE_STEP(p, is_invalid) DAMAGE_STEP(p, has_damaged_block)
#define CAN_OPERATE (is_open && operation_count < OPERATIONS && CAN_APPEND(1))
#define MAY_PASS_DEFERRED (!has_deferred_frame || !HAS_RULE(operation_awaits_deferred_replay))

inline end_versions() {
  APPENDED.version = 0; APPENDED.contents = HOLE; APPENDED.ended_version = last_version;
  acknowledged_version = 0; is_data_acknowledged = false
}

inline end_bindings() {
  APPENDED.first_replayed = 0; APPENDED.first_uncancelled = 0;
  for (i : 0 .. RING_COUNT - 1) { APPENDED.stream[i] = 0; APPENDED.stream_position[i] = 0 }
  skip
}

/* A disk with a missing ring is salvaged. The model records that only here, so that the properties
 * require a complete replay until an operation cancels the frames. With one extent, that is the
 * same as an end of the binding. */
inline cancel_missing_frames() {
  WHEN(has_missing_ring && HAS_RULE(operation_cancels_missing_frames),
       has_missing_ring = false; has_fault = true; APPENDED.is_salvaged = true; end_bindings();
       REPORT_REACHED(true, cancelled_frames))
}

/* Opens the disk with the result of its replay in memory. The last request of the ring can lack its
 * mark, so a version that only this opening shows is safe from a power loss, but not from damage. */
inline defer_replay() {
  deferral_count++; is_deferring = true; is_lost = false; append_record(); replay_ring(0);
  WHEN(APPENDED.version != DURABLE.version,
       deferred_version = APPENDED.version; deferred_contents = APPENDED.contents;
       WHEN(DAMAGES == 0, acknowledge(deferred_version, true)));
  APPENDED.version = DURABLE.version; APPENDED.contents = DURABLE.contents;
  APPENDED.is_salvaged = APPENDED.is_salvaged || is_lost;
  CHECK(no_false_error, has_fault || !is_lost);
  WHEN(!HAS_RULE(deferred_replay_stays_bound), end_bindings());
  is_replayed = true; is_open = true
}

inline write_directly(new_contents) {
  operation_count++; last_version++; append_record();
  APPENDED.version = last_version; APPENDED.contents = new_contents
}

/* The disk's position is `last`. A stream's position passes the frames of other rings. */
inline append_positions() {
  append_record(); APPENDED.first_replayed = last;
  for (j : 0 .. RING_COUNT - 1) {
    s = last;
    for (i : last .. frame_count - 1) {
      WHEN(s == i && (frames[i].state == STORED || frames[i].ring != j), s++)
    }
    APPENDED.stream_position[j] = s
  }
  skip
}

/* Stores the frames in `from_state`, and appends the replay position. */
inline destage_frames(from_state) {
  last = first_live; end = 0;
  for (i : first_live .. frame_count - 1) {
    WHEN(frames[i].state == from_state, frames[i].state = STORED; end = frames[i].version);
    WHEN(last == i && frames[i].state == STORED, last++)
  }
  WHEN(!HAS_RULE(position_after_records), append_positions());
  WHEN(IS_NEWER(end), append_record(); APPENDED.version = end; APPENDED.contents = DATA);
  WHEN(HAS_RULE(position_after_records) && (end != 0 || APPENDED.first_replayed < last),
       append_positions())
}

active proctype run_steps() {
  bool has_garbled_header;
  bool is_unbinding[RING_COUNT];
end_of_steps:
  do
  RING_STEPS(0)
#if RING_COUNT > 1
  RING_STEPS(1)
#endif
  DAMAGE_STEPS(0) DAMAGE_STEPS(1) DAMAGE_STEPS(2) DAMAGE_STEPS(3) DAMAGE_STEPS(4)
  :: d_step { is_open && CAN_APPEND(2) -> destage_frames(LOGGED) }
  /* The writes that a stalled ring holds take the direct path. Its request can still complete. */
  :: d_step { is_open && CAN_APPEND(2) && stall_count < STALLS -> stall_count++; destage_frames(SENT) }
  :: d_step {
       queued_count > 0 ->
       for (i : 1 .. queued_count) { copy_journal(journal[i - 1], journal[i]) }
       copy_journal(APPENDED, empty_journal); queued_count--;
       /* The index shows a durable record, unless a drop or a reversion follows it. */
       WHEN(DURABLE.ended_version == APPENDED.ended_version,
            acknowledge(DURABLE.version, DURABLE.contents != HOLE))
     }
  :: d_step {
       is_open -> first_live = RELEASED.first_replayed
     }
  /* A trim, and a ballot. */
  :: d_step { CAN_OPERATE -> write_directly(HOLE) }
  :: d_step { CAN_OPERATE -> write_directly(DATA) }
  :: d_step {
       CAN_OPERATE && (!HAS_LIVE_FRAME || !HAS_RULE(floor_awaits_frames)) && MAY_PASS_DEFERRED ->
       operation_count++; last_version++; append_record(); cancel_missing_frames();
       APPENDED.floor = last_version;
       WHEN(APPENDED.contents == HOLE, APPENDED.version = 0)
     }
  :: d_step {
       CAN_OPERATE && (!HAS_LIVE_FRAME || !HAS_RULE(reversion_awaits_frames)) && MAY_PASS_DEFERRED ->
       operation_count++; append_record(); cancel_missing_frames();
       end_versions(); APPENDED.floor = 0
     }
  :: d_step {
       CAN_OPERATE ->
       operation_count++; append_record(); cancel_missing_frames();
       end_versions(); APPENDED.floor = 0;
       WHEN(HAS_RULE(drop_cancels_frames), APPENDED.first_uncancelled = frame_count);
       WHEN(is_deferring && APPENDED.stream[0] != 0 && HAS_RULE(drop_cancels_deferred_frames),
            APPENDED.first_uncancelled = WRITE_COUNT);
       deferred_version = 0;
       for (i : first_live .. frame_count - 1) { frames[i].state = STORED }
       skip
     }
  :: atomic {
       crash_count < CRASHES ->
       cut_power(0);
#if RING_COUNT > 1
       cut_power(1);
#endif
       d_step {
         crash_count++; has_garbled_header = false; is_open = false; is_replayed = false;
         has_missing_ring = false; is_deferring = false; has_deferred_frame = false;
         deferred_version = 0; deferred_contents = 0;
         for (i : 1 .. queued_count) { copy_journal(journal[i], empty_journal) }
         clear_frames();
         for (i : 0 .. RING_COUNT - 1) { is_unbinding[i] = false }
         queued_count = 0
       }
     }
  :: d_step {
       !is_open && !is_replayed ->
       is_replayed = true; is_lost = false; append_record();
       WHEN(DURABLE.stream[0] != 0, replay_ring(0));
#if RING_COUNT > 1
       WHEN(DURABLE.stream[1] != 0, replay_ring(1));
#endif
       APPENDED.is_salvaged = APPENDED.is_salvaged || is_lost;
       REPORT_REACHED(is_lost, lost_log);
       CHECK(no_reversion, APPENDED.is_salvaged || APPENDED.version >= acknowledged_version ||
                           (!is_data_acknowledged && APPENDED.floor >= acknowledged_version));
       CHECK(no_resurrection, APPENDED.version == 0 || APPENDED.version > DURABLE.ended_version);
       CHECK(no_false_error, has_fault || (!is_lost && APPENDED.contents != LOST));
       REPORT_REACHED(late_ring_count > 0 && APPENDED.version > DURABLE.version, late_replay);
       append_record(); end_bindings()
     }
  :: d_step {
       !is_open && !is_replayed && late_ring_count < LATE_RINGS && DURABLE.stream[0] != 0 &&
       rings[0].stream == 0 ->
       late_ring_count++; is_replayed = true; append_record();
       has_missing_ring = HAS_RULE(missing_ring_stays_bound);
       WHEN(!has_missing_ring, end_bindings())
     }
  :: d_step {
       !is_open && !is_replayed && deferral_count < DEFERRALS && DURABLE.stream[0] != 0 &&
       rings[0].stream == 0 && crash_count < CRASHES -> defer_replay()
     }
  :: d_step {
       is_deferring && APPENDED.stream[0] != 0 && CAN_APPEND(2) ->
       WHEN(IS_NEWER(deferred_version),
            append_record(); APPENDED.version = deferred_version;
            APPENDED.contents = deferred_contents; REPORT_REACHED(true, deferred_replay));
       append_record(); end_bindings()
     }
  :: d_step {
       is_deferring && DURABLE.stream[0] == 0 ->
       is_deferring = false; has_deferred_frame = false; deferred_version = 0; deferred_contents = 0
     }
  :: d_step { !is_open && is_replayed && queued_count == 0 && crash_count < CRASHES ->
       is_open = true; clear_frames();
       for (i : 0 .. RING_COUNT - 1) { rings[i].stream = 0 }
       skip }
  od
}
