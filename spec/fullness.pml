/* New blocks on three disks that fill up. Two clients each write one block at a time, and other
 * extents take space from single disks. Time passes in ticks: the lifetime of what a client knows
 * about a disk. A write takes less than a tick, and a disk takes at most FILL_RATE blocks in one. */

#ifndef WRITE_COUNT
#define WRITE_COUNT 3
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
  lease_precedes_data, lease_counts_as_used, fullness_has_margin, fullness_in_lookup, fullness_expires
};
mtype:property = { all_properties, whole_refusal };

#define HAS_RULE(name) (REMOVED_RULE != name)
#include "macros.pml"

#define CLIENT_COUNT 2
#define FILL_RATE 2
#define MARGIN (HAS_RULE(fullness_has_margin) -> FILL_RATE : 1)
#define BIT(d) (1 << (d))
#define CONTAINS(set, d) (((set) & BIT(d)) != 0)
#define ALL_DISKS 7
#define LEASED_COUNT(d) (CONTAINS(leases[0], d) + CONTAINS(leases[1], d))
#define AVAILABLE(d) (free_count[d] - (HAS_RULE(lease_counts_as_used) -> LEASED_COUNT(d) : 0))
#define IS_NEARLY_FULL(d) (free_count[d] - LEASED_COUNT(d) < MARGIN)

byte free_count[3] = { 3, 3, 4 };
/* The blocks that each disk has stored or leased in this tick. */
byte fill_count[3];
/* By client, sets of disks: those that lease space for its write, and those to which it sends data
 * without a lease. */
byte leases[CLIENT_COUNT];
byte spacious[CLIENT_COUNT];
byte started_count;
byte running_count;

inline record_state(client, d) {
  if
  :: IS_NEARLY_FULL(d) -> spacious[client] = spacious[client] & ~BIT(d)
  :: else -> spacious[client] = spacious[client] | BIT(d)
  fi
}

#define LEASE_BLOCK(d) d_step { \
    CONTAINS(pending, d) && fill_count[d] < FILL_RATE -> \
    pending = pending & ~BIT(d); \
    if \
    :: AVAILABLE(d) > 0 -> leases[_pid] = leases[_pid] | BIT(d); fill_count[d]++ \
    :: else -> is_refused = true \
    fi; \
    record_state(_pid, d) }

#define STORE_BLOCK(d) d_step { \
    CONTAINS(pending, d) && (CONTAINS(leases[_pid], d) || fill_count[d] < FILL_RATE) -> \
    pending = pending & ~BIT(d); \
    WHEN(!CONTAINS(leases[_pid], d), fill_count[d]++); \
    leases[_pid] = leases[_pid] & ~BIT(d); \
    if \
    :: AVAILABLE(d) > 0 -> free_count[d]--; is_stored = true \
    :: else -> is_refused = true \
    fi; \
    record_state(_pid, d); \
    CHECK(whole_refusal, !(is_stored && is_refused)) }

active [CLIENT_COUNT] proctype run_client() {
  byte pending, disk;
  bool is_stored, is_refused;
end:
  do
  /* A new process of the client looks the disks up. */
  :: d_step {
       for (disk : 0 .. 2) { record_state(_pid, disk) }
       WHEN(!HAS_RULE(fullness_in_lookup), spacious[_pid] = ALL_DISKS);
       disk = 0
     }
  :: d_step {
       started_count < WRITE_COUNT ->
       started_count++; running_count++;
       pending = (HAS_RULE(lease_precedes_data) -> ALL_DISKS & ~spacious[_pid] : 0);
       REPORT_REACHED(pending == 0, write_without_lease)
     }
end_leases:
     do
     :: LEASE_BLOCK(0) :: LEASE_BLOCK(1) :: LEASE_BLOCK(2)
     :: d_step { pending == 0 -> pending = (is_refused -> 0 : ALL_DISKS) }; break
     od;
end_writes:
     do
     :: STORE_BLOCK(0) :: STORE_BLOCK(1) :: STORE_BLOCK(2)
     :: pending == 0 -> break
     od;
     /* The leases of a refused write expire. */
     atomic {
       REPORT_REACHED(is_refused && leases[_pid] != 0, expired_lease);
       REPORT_REACHED(is_stored && free_count[0] == 0, last_block);
       leases[_pid] = 0; is_stored = false; is_refused = false; running_count--
     }
  od
}

#define FILL_DISK(d) d_step { \
    AVAILABLE(d) > 0 && fill_count[d] < FILL_RATE -> free_count[d]--; fill_count[d]++ }

active proctype run_other_steps() {
end:
  do
  :: FILL_DISK(0) :: FILL_DISK(1)
  :: d_step {
       running_count == 0 ->
       fill_count[0] = 0; fill_count[1] = 0; fill_count[2] = 0;
       WHEN(HAS_RULE(fullness_expires), spacious[0] = 0; spacious[1] = 0)
     }
  od
}
