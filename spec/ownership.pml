/* The writer sessions of two hosts on one block with three replicas; see README.md.
 *
 * A host keeps its token and its cached value across reconnections. Writes, releases and the first
 * write of a closed connection are delayed arbitrarily. A replica learns a generation only from a
 * request, which is the worst case for a fence. An activation can end any writer at any time, so no
 * property depends on a timeout. */

#include "macros.pml"

mtype = {
  no_rule,
  token_is_identity, token_limit, activation_raises_generation, reconnection_activates,
  ended_writer_unsettles, refused_open_raises_claim, claim_before_send, claim_checks_activation,
  claim_clears_owner_tokens, refusal_ends_successor, resumption_needs_writer,
  reactivation_checks_connection,
  claim_adopts_generation, session_read_is_decided, session_read_fences,
  unknown_write_needs_barrier, release_checks_activation, release_ends_activation,
  release_reports_unknown_write,
  eviction_clears_last_writer, eviction_raises_claim, rebuild_invalidates_tokens,
  successor_claims_once, successor_names_source, standby_supersedes_standby,
  flush_fences_failed_write, flush_awaits_read_quorums, standby_read_checks_generation,
  barrier_unsettles, adoption_checks_activation,
  sweep_fences, sweep_all_members, sweep_commits_start_generation, sweep_notes_writer
};
mtype = { all_properties, stable_cache, no_lost_write, no_evicted_claim, no_released_claim };
mtype:role = { closed, reader, standby, activated };

#ifndef REMOVED_RULE
#define REMOVED_RULE no_rule
#endif
#ifndef PROPERTY
#define PROPERTY all_properties
#endif
/* Bounds the commits that raise the generation. */
#ifndef GENERATIONS
#define GENERATIONS 3
#endif
#ifndef WRITES
#define WRITES 1
#endif
#ifndef HOSTS
#define HOSTS 2
#endif
/* Each of these is 0 or 1. With MIGRATION, host 1 is the successor of host 0. */
#ifndef MIGRATION
#define MIGRATION 0
#endif
#ifndef EVICTION
#define EVICTION 0
#endif
#ifndef REBUILD
#define REBUILD 0
#endif
#ifndef SWEEP
#define SWEEP 0
#endif
/* A barrier that no session has requested, such as that of a snapshot. */
#ifndef FOREIGN_BARRIER
#define FOREIGN_BARRIER 0
#endif
/* The limit of a migration: it is cancelled after the destination has submitted a write. */
#ifndef CANCELS_AFTER_WRITE
#define CANCELS_AFTER_WRITE 0
#endif

#define HAS_RULE(rule) (REMOVED_RULE != rule)
#define NO_VALUE 255
#define RAISE(variable, value) WHEN((value) > variable, variable = (value))
/* Values number the writes in the order of their submission. A ballot precedes its generation. */
#define WRITE_VERSION(generation, value) (8 * (generation) + (value))
#define BALLOT_VERSION(generation) (8 * (generation) - 1)
#define TOKEN(h) (HAS_RULE(token_is_identity) * (h) + 1)
#define THIRD_TOKEN 3
#define IS_SUCCESSOR(h) (MIGRATION && (h) == 1)
#define IS_REFUSED(h) \
  (is_refused[h] || (IS_SUCCESSOR(h) && is_refused[0] && HAS_RULE(refusal_ends_successor)))
#define IS_ELIGIBLE(h) (HAS_VALID_HISTORY(h) && !IS_REFUSED(h))
#define HAS_VALID_HISTORY(h) \
  (!HAS_RULE(token_limit) || last_writer == TOKEN(h) || last_claim == limit[h] || \
   is_owner_token[h] || \
   (IS_SUCCESSOR(h) && \
    (last_writer == TOKEN(0) || is_owner_token[0] || !HAS_RULE(successor_names_source))))
#define OPENS_AS_STANDBY(h) (IS_SUCCESSOR(h) && last_writer != TOKEN(h))
#define RUNS_GUEST(h) (!MIGRATION || guest_host == (h))
#define IS_IDLE(h) (role[h] != closed && pending_value[h] == 0)
#define CAN_READ(h) \
  (IS_IDLE(h) && RUNS_GUEST(h) && \
   !(has_unknown_write[h] && HAS_RULE(unknown_write_needs_barrier)))
/* A standby that learns of a later generation from a replica reads as if it had adopted that. */
#define ACCEPTS_RESPONSE(h, d) \
  (role[h] != standby || known_generation[d] <= own_generation[h] || \
   !HAS_RULE(standby_read_checks_generation))
#define CAN_COMMIT (generation < GENERATIONS)
/* A read quorum is named by the replica that it omits. */
#define FIRST(omitted) (((omitted) + 1) % 3)
#define SECOND(omitted) (((omitted) + 2) % 3)
#define NEWEST(omitted) \
  (stored_version[FIRST(omitted)] > stored_version[SECOND(omitted)] -> FIRST(omitted) \
                                                                     : SECOND(omitted))
#define ARE_REPLICAS_EQUAL \
  (stored_version[0] == stored_version[1] && stored_version[1] == stored_version[2])

/* The volume record. An activation is named by the generation that it has committed. */
byte generation, settled_generation, activation, last_writer, last_claim = 1;
bool has_writer;
/* Any session can run on the owner's host, which is the worst case. */
bool is_owner_token[2], is_refused[2];
/* The highest last_claim of any history, and the record before the latest claim. */
byte claim_count = 1, earlier_writer, earlier_claim = 1;

byte known_generation[3], stored_version[3], stored_value[3];

/* What a host keeps across its connections. A limit of 0 means that it has no token. */
byte limit[2], cached_value[2] = NO_VALUE;
bool is_evicted[2];

/* The present connection of each host. */
mtype:role role[2] = closed;
byte own_activation[2], own_generation[2], pending_value[2];
bool is_settled[2], has_claim[2], has_sent[2], has_unknown_write[2];

/* The versions that were sent, which a replica can receive at any time. */
byte sent_version[WRITES + 1], sent_count;
/* The first write of a closed connection, which still awaits its claim. */
byte delayed_host, delayed_activation, delayed_value;
/* A duplicate of the latest release, or of the claim before it, can arrive at any time. */
byte released_activation;

/* The last_claim at the start of the sweep, or 0 if the volume had a writer then. */
byte sweep_claim;
byte sweep_generation, guest_host, write_count, minimum_value;
bool is_sweep_complete, has_unacknowledged_write, has_had_fault;

hidden byte swapped, source, replica;

/* Reduction: the replicas are symmetric, so they are kept sorted. */
#define SWAP(array, d, e) swapped = array[d]; array[d] = array[e]; array[e] = swapped
inline order_replicas(d, e) {
  WHEN(stored_version[d] * 8 + known_generation[d] > stored_version[e] * 8 + known_generation[e],
       SWAP(stored_version, d, e); SWAP(stored_value, d, e); SWAP(known_generation, d, e))
}

/* Checks what every read quorum would return. */
inline check_state() {
  order_replicas(0, 1); order_replicas(1, 2); order_replicas(0, 1);
  for (replica : 0 .. 2) {
    source = stored_value[NEWEST(replica)];
    CHECK(no_lost_write, source >= minimum_value);
    CHECK(stable_cache, cached_value[0] == NO_VALUE || !IS_ELIGIBLE(0) || source == cached_value[0]);
    CHECK(stable_cache, cached_value[1] == NO_VALUE || !IS_ELIGIBLE(1) || source == cached_value[1])
  }
}

#define RAISE_GENERATION(is_clean) \
  WHEN((is_clean) && settled_generation == generation, settled_generation++); \
  generation++

inline raise_claim() {
  claim_count++;
  last_claim = claim_count;
  is_refused[0] = false; is_refused[1] = false;
  WHEN(HAS_RULE(claim_clears_owner_tokens), is_owner_token[0] = false; is_owner_token[1] = false)
}

inline commit_activation() {
  RAISE_GENERATION(!has_writer || !HAS_RULE(ended_writer_unsettles));
  has_writer = false;
  activation = generation
}

#define COMMIT_CLAIM(token) \
  earlier_writer = REBUILD * last_writer; \
  earlier_claim = REBUILD * last_claim; \
  has_writer = true; \
  last_writer = token; \
  raise_claim()

inline commit_host_claim(h) {
  CHECK(no_evicted_claim, !is_evicted[h]);
  COMMIT_CLAIM(TOKEN(h))
}

inline send_write(write_generation, value) {
  sent_version[sent_count] = WRITE_VERSION(write_generation, value);
  sent_count++
}

inline store_block(d, version, value) {
  WHEN(version > stored_version[d], stored_version[d] = version; stored_value[d] = value)
}

inline fence_replicas(fence_generation) {
  for (replica : 0 .. 2) { RAISE(known_generation[replica], fence_generation) }
}

inline return_value(h, value) {
  cached_value[h] = value;
  RAISE(minimum_value, cached_value[h])
}

inline adopt_generation(h) {
  own_generation[h] = generation;
  is_settled[h] = settled_generation == generation;
  has_sent[h] = false;
  has_unknown_write[h] = false
}

inline close_connection(h) {
  WHEN(pending_value[h] > 0 && !has_sent[h],
       delayed_host = h; delayed_activation = own_activation[h]; delayed_value = pending_value[h]);
  role[h] = closed;
  own_activation[h] = 0; own_generation[h] = 0; pending_value[h] = 0;
  is_settled[h] = false; has_claim[h] = false; has_sent[h] = false; has_unknown_write[h] = false
}

inline open_connection(h, new_role) {
  close_connection(h);
  WHEN(limit[h] == 0, limit[h] = (IS_SUCCESSOR(h) -> limit[0] : last_claim));
  role[h] = new_role
}

inline read_quorum(h, omitted) {
  if
  :: d_step {
       CAN_READ(h) && (is_settled[h] || !HAS_RULE(session_read_is_decided)) &&
           ACCEPTS_RESPONSE(h, FIRST(omitted)) && ACCEPTS_RESPONSE(h, SECOND(omitted)) &&
           stored_version[NEWEST(omitted)] < WRITE_VERSION(own_generation[h], 0) ->
       RAISE(known_generation[FIRST(omitted)], own_generation[h]);
       RAISE(known_generation[SECOND(omitted)], own_generation[h]);
       source = stored_value[NEWEST(omitted)];
       return_value(h, source)
     }
  /* A ballot of two replicas, as with a short set. One of all three is a special case. */
  :: d_step {
       CAN_READ(h) && !is_settled[h] &&
           stored_version[NEWEST(omitted)] < WRITE_VERSION(own_generation[h], 0) &&
           known_generation[FIRST(omitted)] <= own_generation[h] &&
           known_generation[SECOND(omitted)] <= own_generation[h] ->
       source = stored_value[NEWEST(omitted)];
       for (replica : 0 .. 2) {
         WHEN(replica != omitted, known_generation[replica] = own_generation[h];
                                store_block(replica, BALLOT_VERSION(own_generation[h]), source))
       }
       return_value(h, source);
       REPORT_REACHED(source > 0, ballot_read)
     }
  fi
}

inline step_host(h) {
  if
  :: d_step {
       CAN_COMMIT && !OPENS_AS_STANDBY(h) && (limit[h] == 0 || IS_ELIGIBLE(h)) &&
           (h == 0 || limit[0] > 0) ->
       source = own_activation[h];
       open_connection(h, activated);
       if
       :: !HAS_RULE(reconnection_activates) && source > 0 && source == activation
       :: !HAS_RULE(activation_raises_generation) && has_writer -> has_writer = false
       :: else -> commit_activation()
       fi;
       own_activation[h] = activation;
       is_owner_token[h] = last_writer != TOKEN(h);
       adopt_generation(h)
     }
  /* The last writer reconnects, and remains the writer unless another session has ended it. */
  :: d_step {
       CAN_COMMIT && limit[h] > 0 && last_writer == TOKEN(h) ->
       open_connection(h, activated);
       source = has_writer;
       commit_activation();
       has_writer = source || !HAS_RULE(resumption_needs_writer);
       own_activation[h] = activation;
       adopt_generation(h)
     }
  /* A connection activates again for its first write, after the open of another token. */
  :: d_step {
       CAN_COMMIT && role[h] == activated && pending_value[h] > 0 && !has_claim[h] &&
           own_activation[h] != activation && IS_ELIGIBLE(h) ->
       commit_activation();
       own_activation[h] = activation;
       is_owner_token[h] = last_writer != TOKEN(h);
       adopt_generation(h);
       REPORT_REACHED(true, reactivation)
     }
  /* An open beside a writer that the controller does not end. The refusal names the token, or
   * raises last_claim beside controllers of release 0.4. */
  :: atomic {
       has_writer && last_writer != TOKEN(h) && !IS_SUCCESSOR(h) && limit[h] == 0 ->
       d_step { open_connection(h, reader); adopt_generation(h) }
       if
       :: d_step { WHEN(HAS_RULE(refused_open_raises_claim), raise_claim()); skip }
       :: is_refused[h] = true
       fi
     }
  :: d_step {
       OPENS_AS_STANDBY(h) && limit[0] > 0 ->
       open_connection(h, standby);
       WHEN(HAS_RULE(standby_supersedes_standby) && delayed_activation == 0,
            delayed_host = 0; delayed_value = 0);
       adopt_generation(h)
     }

  :: read_quorum(h, 0)
  :: read_quorum(h, 1)
  :: read_quorum(h, 2)
  :: d_step {
       CAN_READ(h) && ARE_REPLICAS_EQUAL &&
           ACCEPTS_RESPONSE(h, 0) && ACCEPTS_RESPONSE(h, 1) && ACCEPTS_RESPONSE(h, 2) ->
       WHEN(HAS_RULE(session_read_fences), fence_replicas(own_generation[h]));
       source = stored_value[0];
       return_value(h, source)
     }

  :: d_step {
       IS_IDLE(h) && RUNS_GUEST(h) && role[h] != reader && write_count < WRITES ->
       write_count++;
       pending_value[h] = write_count;
       cached_value[h] = NO_VALUE;
       has_unacknowledged_write = MIGRATION
     }
  :: d_step {
       (pending_value[h] > 0 || last_writer == TOKEN(h)) && role[h] == activated &&
           !has_claim[h] && IS_ELIGIBLE(h) && own_activation[h] == activation ->
       WHEN(HAS_RULE(claim_before_send) && !has_writer, commit_host_claim(h));
       WHEN(HAS_RULE(claim_adopts_generation), adopt_generation(h));
       has_claim[h] = true
     }
  :: d_step {
       pending_value[h] > 0 && role[h] == standby && CAN_COMMIT && IS_ELIGIBLE(h) &&
           last_writer != TOKEN(h) ->
       commit_activation();
       commit_host_claim(h);
       role[h] = activated; own_activation[h] = activation; has_claim[h] = true;
       adopt_generation(h)
     }
  /* The response to that claim is lost, so the standby repeats it. */
  :: d_step {
       pending_value[h] > 0 && role[h] == standby && CAN_COMMIT && IS_ELIGIBLE(h) &&
           last_writer != TOKEN(h) ->
       commit_activation();
       commit_host_claim(h)
     }
  :: d_step {
       pending_value[h] > 0 && has_claim[h] && !has_sent[h] && sent_count <= WRITES ->
       send_write(own_generation[h], pending_value[h]);
       has_sent[h] = true
     }
  :: d_step {
       has_sent[h] && ARE_REPLICAS_EQUAL &&
           stored_version[0] == WRITE_VERSION(own_generation[h], pending_value[h]) ->
       REPORT_REACHED(IS_SUCCESSOR(h) && minimum_value > 0, successor_write);
       REPORT_REACHED(own_generation[h] > own_activation[h], write_after_barrier);
       REPORT_REACHED(h == 1 && minimum_value > 0, takeover_write);
       return_value(h, pending_value[h]);
       pending_value[h] = 0; has_sent[h] = false; has_unacknowledged_write = false
     }
  :: d_step {
       has_sent[h] -> pending_value[h] = 0; has_sent[h] = false; has_unknown_write[h] = true
     }

  :: d_step {
       (has_unknown_write[h] || FOREIGN_BARRIER) && role[h] == activated && CAN_COMMIT &&
           own_activation[h] == activation &&
           own_generation[h] == generation ->
       RAISE_GENERATION(!has_writer || !HAS_RULE(barrier_unsettles))
     }
  /* A pending write is then sent again, under a new version. */
  :: d_step {
       role[h] == activated && own_generation[h] < generation &&
           (own_activation[h] == activation || !HAS_RULE(adoption_checks_activation)) ->
       adopt_generation(h)
     }

  :: d_step {
       IS_IDLE(h) && has_claim[h] && CAN_COMMIT && own_activation[h] == activation ->
       RAISE_GENERATION(!has_unknown_write[h] || !HAS_RULE(release_reports_unknown_write));
       released_activation = activation;
       has_writer = false;
       WHEN(HAS_RULE(release_ends_activation), activation = 0);
       close_connection(h)
     }
  fi
}

inline deliver_write(d, number) {
  d_step {
    number < sent_count && sent_version[number] / 8 >= known_generation[d] ->
    known_generation[d] = sent_version[number] / 8;
    source = sent_version[number];
    store_block(d, source, source % 8)
  }
}

inline step_network() {
  if
  :: deliver_write(0, 0) :: deliver_write(1, 0) :: deliver_write(2, 0)
  :: deliver_write(0, 1) :: deliver_write(1, 1) :: deliver_write(2, 1)
  :: deliver_write(0, WRITES) :: deliver_write(1, WRITES) :: deliver_write(2, WRITES)
  :: d_step {
       delayed_activation > 0 && IS_ELIGIBLE(delayed_host) && sent_count <= WRITES &&
           (delayed_activation == activation || !HAS_RULE(claim_checks_activation)) ->
       commit_host_claim(delayed_host);
       send_write(generation, delayed_value);
       delayed_host = 0; delayed_activation = 0; delayed_value = 0
     }
  /* Only a reconnection closes a connection that has a write, so this one is not the latest. */
  :: d_step {
       !HAS_RULE(reactivation_checks_connection) && delayed_activation > 0 && CAN_COMMIT &&
           IS_ELIGIBLE(delayed_host) ->
       commit_activation();
       delayed_activation = activation
     }
  :: d_step {
       delayed_value > 0 && delayed_activation == 0 && CAN_COMMIT && IS_ELIGIBLE(1) &&
           sent_count <= WRITES && (last_writer != TOKEN(1) || !HAS_RULE(successor_claims_once)) ->
       commit_activation();
       commit_host_claim(1);
       send_write(generation, delayed_value);
       delayed_host = 0; delayed_value = 0
     }
  :: d_step {
       released_activation > 0 ->
       CHECK(no_released_claim, released_activation != activation);
       WHEN(!HAS_RULE(release_checks_activation), has_writer = false)
     }
  fi
}

#define END_SESSIONS(clears_last_writer, raises_claim) \
  has_had_fault = true; \
  RAISE_GENERATION(false); \
  has_writer = false; \
  activation = 0; \
  WHEN(clears_last_writer, last_writer = 0); \
  WHEN(raises_claim, raise_claim())

inline step_controller() {
  if
  :: d_step {
       EVICTION && !has_had_fault && CAN_COMMIT && last_writer > 0 ->
       is_evicted[0] = limit[0] > 0; is_evicted[1] = limit[1] > 0;
       END_SESSIONS(HAS_RULE(eviction_clears_last_writer), HAS_RULE(eviction_raises_claim))
     }
  /* The rebuilt record lacks the latest claim. */
  :: d_step {
       REBUILD && !has_had_fault && CAN_COMMIT && last_writer > 0 ->
       last_writer = earlier_writer; last_claim = earlier_claim;
       END_SESSIONS(HAS_RULE(rebuild_invalidates_tokens), HAS_RULE(rebuild_invalidates_tokens))
     }

  :: d_step {
       SWEEP && sweep_generation == 0 && settled_generation < generation ->
       sweep_generation = generation;
       sweep_claim = (has_writer && HAS_RULE(sweep_notes_writer) -> 0 : last_claim)
     }
  :: d_step {
       sweep_generation > 0 && !is_sweep_complete && stored_version[0] == stored_version[1] &&
           (ARE_REPLICAS_EQUAL || !HAS_RULE(sweep_all_members)) ->
       WHEN(HAS_RULE(sweep_fences), fence_replicas(sweep_generation));
       is_sweep_complete = true
     }
  :: d_step {
       is_sweep_complete ->
       settled_generation =
           (sweep_claim != last_claim && HAS_RULE(sweep_commits_start_generation) -> sweep_generation
                                                                                  : generation);
       REPORT_REACHED(settled_generation > sweep_generation, sweep_beside_opens);
       REPORT_REACHED(settled_generation < generation, overtaken_sweep);
       sweep_generation = 0; sweep_claim = 0; is_sweep_complete = false
     }
  fi
}

/* The source's flush succeeds, and the guest moves. */
inline move_guest(omitted) {
  d_step {
    MIGRATION && guest_host == 0 && IS_IDLE(0) && limit[1] > 0 && last_writer != TOKEN(1) &&
        (!has_unknown_write[0] || !HAS_RULE(flush_fences_failed_write)) ->
    WHEN(HAS_RULE(flush_awaits_read_quorums) && !is_settled[0] &&
             own_generation[1] < own_generation[0] && role[1] == standby,
         RAISE(known_generation[FIRST(omitted)], own_generation[0]);
         RAISE(known_generation[SECOND(omitted)], own_generation[0]));
    REPORT_REACHED(has_unacknowledged_write, migration_after_failure);
    has_unacknowledged_write = false;
    guest_host = 1;
    cached_value[1] = cached_value[0]
  }
}

inline step_migration() {
  if
  :: move_guest(0)
  :: move_guest(1)
  :: move_guest(2)
  :: d_step {
       guest_host == 1 && last_writer != TOKEN(1) &&
           (!has_unacknowledged_write || CANCELS_AFTER_WRITE) ->
       guest_host = 0;
       close_connection(1);
       cached_value[1] = NO_VALUE;
       REPORT_REACHED(has_claim[0] && own_activation[0] == activation, cancelled_migration)
     }
  /* A session that is no part of the migration takes the volume and writes. */
  :: d_step {
       MIGRATION && CAN_COMMIT && write_count < WRITES && sent_count <= WRITES ->
       commit_activation();
       COMMIT_CLAIM(THIRD_TOKEN);
       write_count++;
       send_write(generation, write_count)
     }
  fi
}

active proctype run_sessions() {
end:
  do
  :: atomic {
       if
       :: step_host(0)
#if HOSTS > 1
       :: step_host(1)
#endif
       :: step_network()
       :: step_controller()
       :: step_migration()
       fi;
       d_step { check_state(); skip }
     }
  od
}
