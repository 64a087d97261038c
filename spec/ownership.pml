/* Ownership and settling of one block with three replicas; see README.md.
 *
 * Connections 0 and 1 belong to one host and use different gateways; connection 2 belongs to
 * another. Each opens, reads, may take the ownership, writes once and closes. Writes, releases and
 * the replicas' views of the generation are delayed arbitrarily, and any stored version can spread
 * to another replica, as by a write-back or a synchronization. */

mtype = {
  no_rule,
  commit_before_send, owner_excludes_others, unchanged_since_open, observed_owner,
  release_checks_generation, release_ends_claim, failed_write_raises_generation,
  eviction_raises_generation, takeover_is_unsettled, settle_before_read, final_all_members,
  final_highest_version, confirm_provisional_read, sweep_fences, sweep_all_members,
  settled_same_generation
};
mtype = { all_properties, stable_block, only_owner_writes, single_owner };
mtype:phase = { opened, owning, closing, closed };

#ifndef REMOVED_RULE
#define REMOVED_RULE no_rule
#endif
#ifndef PROPERTY
#define PROPERTY all_properties
#endif
/* Reduction: a search lets one connection read, because the others' reads only spread versions. */
#ifndef READER
#define READER 2
#endif
/* The connection that is left out, or 3 for none. */
#ifndef OMITTED
#define OMITTED 1
#endif

#define HAS_RULE(rule) (REMOVED_RULE != rule)
#define CHECK(property, condition) \
  assert((PROPERTY != all_properties && PROPERTY != property) || (condition))
#define WHEN(condition, action) if :: condition -> action :: else fi
#define HOST(c) ((c) == 2 -> 2 : 1)
#define FIRST_VERSION(generation) (2 * (generation))
#define WRITE_VERSION(generation) (2 * (generation) + 1)
#define NONE 255

/* The map. */
byte revision, generation, settled_generation, owner, former_owner, fenced_owner;
bool has_evicted;

/* The replicas. A value is the number of the connection that wrote it, from 1. */
byte known_generation[3], stored_version[3], stored_value[3];

mtype:phase phase[3];
byte claim[3], observed_generation[3], observed_host[3];
bool has_sent[3];

/* The reader's settler, and what the reader has last returned. */
byte read_generation, provisional_version = NONE;
bool is_settled;
byte last_value = NONE;
bool was_owner;

hidden byte swapped;

/* Reduction: the replicas are symmetric, so they are kept sorted. */
inline order_replicas(d, e) {
  WHEN(stored_version[d] * 8 + known_generation[d] > stored_version[e] * 8 + known_generation[e],
       swapped = stored_version[d]; stored_version[d] = stored_version[e]; stored_version[e] = swapped;
       swapped = stored_value[d]; stored_value[d] = stored_value[e]; stored_value[e] = swapped;
       swapped = known_generation[d]; known_generation[d] = known_generation[e];
       known_generation[e] = swapped)
}

inline sort_replicas() { order_replicas(0, 1); order_replicas(1, 2); order_replicas(0, 1) }

inline fence_replica(d, G) { WHEN(known_generation[d] < G, known_generation[d] = G) }

inline fence_replicas(G) { fence_replica(0, G); fence_replica(1, G); fence_replica(2, G) }

inline store_block(d, V, value) {
  WHEN(stored_version[d] < V, stored_version[d] = V; stored_value[d] = value)
}

#define IS_OWNER(c) (phase[c] == owning && owner == HOST(c) && generation == claim[c])

#define IS_GRANTED(c) \
  (fenced_owner != HOST(c) && \
   (owner == 0 || owner == HOST(c) || !HAS_RULE(owner_excludes_others)) && \
   claim[c] >= generation && \
   (claim[c] > generation || former_owner == 0 || !HAS_RULE(release_ends_claim)) && \
   (owner == HOST(c) || former_owner == HOST(c) || \
    (observed_generation[c] == generation || !HAS_RULE(unchanged_since_open)) && \
    (observed_host[c] == 0 || observed_host[c] == HOST(c) || !HAS_RULE(observed_owner) || \
     !HAS_RULE(owner_excludes_others))))

inline take_ownership(c) {
  CHECK(single_owner, (owner == 0 || owner == HOST(c)) && phase[c] != closed);
  WHEN(settled_generation == generation &&
       (generation == 0 || former_owner != 0 || !HAS_RULE(takeover_is_unsettled)),
       settled_generation = claim[c]);
  generation = claim[c];
  owner = HOST(c);
  former_owner = 0;
  phase[c] = owning;
  observed_generation[c] = 0;
  observed_host[c] = 0;
  WHEN(c == READER, read_generation = generation; is_settled = settled_generation == generation)
}

#define IS_ACKNOWLEDGED(c) (stored_version[0] >= WRITE_VERSION(claim[c]))

inline close_writer(c) {
  WHEN(owner == HOST(c) && former_owner == 0 &&
       (generation == claim[c] || !HAS_RULE(release_checks_generation)),
       CHECK(single_owner, !IS_OWNER(0) && !IS_OWNER(1) && !IS_OWNER(2));
       former_owner = owner;
       generation = generation +
                    (has_sent[c] && !IS_ACKNOWLEDGED(c) && HAS_RULE(failed_write_raises_generation)));
  phase[c] = closed
}

#define DELIVERY_STEP(c, d) \
  :: d_step { has_sent[c] && claim[c] >= known_generation[d] && \
              WRITE_VERSION(claim[c]) > stored_version[d] -> \
       CHECK(only_owner_writes, phase[c] != opened); \
       fence_replica(d, claim[c]); store_block(d, WRITE_VERSION(claim[c]), c + 1); sort_replicas() }

/* The reader writes only once its provisional read is confirmed. */
#define MAY_WRITE(c) (phase[c] == owning && (c != READER || provisional_version == NONE))

active [3] proctype run_connection() {
end:
  do
  :: d_step { phase[_pid] == 0 && _pid != OMITTED && (_pid != 1 || phase[0] != 0) ->
       revision++;
       phase[_pid] = opened;
       claim[_pid] = revision;
       observed_generation[_pid] = generation;
       observed_host[_pid] = owner;
       WHEN(_pid == READER,
            read_generation = generation; is_settled = settled_generation == generation) }
  /* A duplicate of the request can arrive after the release. */
  :: d_step { (phase[_pid] == opened || phase[_pid] == closed) && IS_GRANTED(_pid) ->
       take_ownership(_pid) }
  :: d_step { !has_sent[_pid] &&
              (MAY_WRITE(_pid) || phase[_pid] == opened && !HAS_RULE(commit_before_send)) ->
       has_sent[_pid] = true }
  DELIVERY_STEP(_pid, 0)
  DELIVERY_STEP(_pid, 1)
  DELIVERY_STEP(_pid, 2)
  :: d_step { phase[_pid] == owning -> phase[_pid] = closing }
  :: d_step { phase[_pid] == closing -> revision++; close_writer(_pid) }
  od
}

/* A block changes under the owner only by its host's writes: by those of its own connection, or,
 * before it was the owner, of the other one. */
inline return_value(value) {
  CHECK(stable_block,
        !IS_OWNER(READER) || last_value == NONE || value == last_value || value == READER + 1 ||
        !was_owner && value != 0 && HOST(value - 1) == HOST(READER));
  last_value = value;
  was_owner = IS_OWNER(READER)
}

hidden byte read_version, read_value;

#define IS_FINAL \
  (stored_version[0] <= read_version && stored_version[1] <= read_version && \
   stored_version[2] <= read_version || !HAS_RULE(final_highest_version))
#define IS_UNCHANGED \
  (provisional_version == NONE || provisional_version == read_version || \
   !HAS_RULE(confirm_provisional_read))
#define IS_FENCED \
  (known_generation[0] > read_generation || known_generation[1] > read_generation || \
   known_generation[2] > read_generation)

/* An ordinary read from replicas d < e, and then a query that the third answers or not. */
inline read_block(d, e, has_third_answer) {
  fence_replica(d, read_generation);
  fence_replica(e, read_generation);
  read_version = stored_version[e];
  read_value = stored_value[e];
  store_block(d, read_version, read_value);
  WHEN(has_third_answer, fence_replicas(read_generation));
  if
  :: phase[READER] == owning && !IS_UNCHANGED -> phase[READER] = closing
  :: else ->
     if
     :: is_settled || read_version >= FIRST_VERSION(read_generation) ||
        !HAS_RULE(settle_before_read) ||
        (has_third_answer -> IS_FINAL : !HAS_RULE(final_all_members))
     :: else ->
        if
        :: phase[READER] == opened ->
           WHEN(provisional_version == NONE, provisional_version = read_version)
        :: phase[READER] == owning && !IS_FENCED ->
           fence_replicas(read_generation);
           store_block(0, FIRST_VERSION(read_generation), read_value);
           store_block(1, FIRST_VERSION(read_generation), read_value);
           store_block(2, FIRST_VERSION(read_generation), read_value)
        :: else
        fi
     fi;
     WHEN(phase[READER] == owning, provisional_version = NONE);
     return_value(read_value)
  fi;
  sort_replicas()
}

#define IS_READING (phase[READER] == opened || phase[READER] == owning)
#define READ_STEPS(d, e) \
  :: d_step { IS_READING -> read_block(d, e, false) } \
  :: d_step { IS_READING -> read_block(d, e, true) }
#define SPREAD_STEP(d, e) \
  :: d_step { stored_version[d] < stored_version[e] -> \
       store_block(d, stored_version[e], stored_value[e]); sort_replicas() }
#define VIEW_STEP(d) \
  :: d_step { known_generation[d] < generation -> known_generation[d] = generation; sort_replicas() }

active proctype run_reader() {
end:
  do
  READ_STEPS(0, 1)
  READ_STEPS(0, 2)
  READ_STEPS(1, 2)
  :: d_step { IS_READING && !is_settled &&
              stored_version[0] == stored_version[1 + HAS_RULE(sweep_all_members)] ->
       WHEN(HAS_RULE(sweep_fences), fence_replicas(read_generation));
       is_settled = true;
       sort_replicas() }
  :: d_step { is_settled && (read_generation == generation || !HAS_RULE(settled_same_generation)) ->
       settled_generation = generation }
  od
}

active proctype run_environment() {
end:
  do
  /* `volume fence`, or a displacement, whose write is refused. */
  :: d_step { owner != 0 && !has_evicted ->
       has_evicted = true;
       fenced_owner = owner;
       owner = 0;
       former_owner = 0;
       revision++;
       WHEN(HAS_RULE(eviction_raises_generation), generation = revision) }
  /* The owner's other connections defer a pending release arbitrarily. */
  :: d_step { owner != 0 && owner == former_owner -> owner = 0 }
  :: d_step { fenced_owner != 0 -> fenced_owner = 0 }
  SPREAD_STEP(0, 1)
  SPREAD_STEP(0, 2)
  SPREAD_STEP(1, 2)
  VIEW_STEP(0)
  VIEW_STEP(1)
  VIEW_STEP(2)
  od
}
