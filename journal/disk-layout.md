# Disk layout

## Problem

Three requirements pull apart. A write must be crash-atomic and cost one seek. An extent must stay
readable in one pass after random rewrites. Start-up must not scan the data.

## Options

Simulated in virtual time with the production engine (`store_benchmark copy 16 zipf`, 136 KiB
pieces); the first two rows are small changes to `Metadata`. Write p99 is the slowest of three disks.

| Layout | Requests per write | Read / write p99 without copies | Copy rate |
|---|---|---|---|
| Log-structured: append every block, no commit, no cleaner | 1.00 | 23.8 / 27.1 ms | 5.3 MB/s |
| Clustered, data then a journal commit | 1.82 | 33.4 / 65.4 ms | 20.0 MB/s |
| **Clustered, with armed slots** | 1.01 | 27.3 / 33.4 ms | 24.8 MB/s |

Repeated with 272 KiB pieces and seeds 1 to 3 (`store_benchmark copy 16 zipf SEED`):

| Layout | Write p99 without copies, ms | Copy MB/s |
|---|---|---|
| Log-structured | 27.8, 25.1, 26.3 | 5.3, 5.3, 5.3 |
| Clustered, with a commit | 67.8, 64.9, 66.6 | 20.2, 20.5, 20.2 |
| **Clustered, with armed slots** | 36.5, 33.4, 33.2 | 25.0, 25.2, 25.0 |

The log has the best client latency, because consecutive writes need no seek, and it was given its
best case: no cleaning and no checkpoints. But every rewritten block of an extent costs the copy a
seek, so it reaches half of the 10 MB/s target. Committing every write misses the 45 ms bound.

Armed slots bound the places where an unjournaled write can be, so recovery reads a few thousand
slots instead of the disk. Every commit refills all zones at once, so six slots per zone already give
1.01 requests per write. The expectation was 1.05. The limit is the number of zones: 3,277 zones of
1 MiB extents exceed the budget of 4,096 slots, and the cost rises to 1.19.

## Changes from the first design

- **Arming is per disk, not per extent.** With a token per extent, one-block extents would never find
  an armed slot. Dropped extents are kept from returning by one generation number that each drop
  raises. That is safe for the other extents, because their `put` records precede the drop.
- **Every armed write queues a `put` record** without waiting for it. Disarming a slot then needs no
  reverse map from slots to blocks: the order of the queue is enough.
- **Snapshot records share the queue with all others** and apply only to absent blocks. Writing them
  ahead of the queue could end a snapshot before a pending drop or `put` was durable.
- **Concurrent writes to one block are not serialized.** A client would otherwise wait for a copy at
  background priority. The cost is one rule: a write is not acknowledged from an armed slot while an
  earlier record of its block is pending, because memory and replay would disagree on the order.
- **A failing journal write is retried forever**, and writers get an error after 32 attempts. Failing
  the store would make a period of write errors on three disks permanent.
- **Damage in the middle of the journal refuses the disk.** Slot headers cannot rebuild zero blocks
  or drops, so a rebuild would bring old data back. The disk's extents are repaired from their peers.

## Costs

- Headers take 5.9% of a disk and the journal 3.1%. A write transfers 68 KiB.
- Zero blocks need no slot, so only the journal bounds them. The first limit also refused to zero a
  block that was already zero; a test found that. Runs of zero blocks are not compressed, so a disk
  refuses new ones with `no_space` once they cover about ten times its size.
- An armed write that the disk corrupts silently looks torn after a restart, and the block reverts.
  Its old slot can have been reused, so recovery also resolves two blocks that name one slot.

## Memory and restart

`store_benchmark restart`: `hdd`, 1 GiB extents, 80% full, power cut under uniform writes.

| Disk | Blocks | Read | Disk time (simulated) | CPU (measured) | Heap per block (measured) |
|---|---|---|---|---|---|
| 10 GiB | 131,072 | 28 MiB | 0.8 s | 0.03 s | 21.1 B |
| 100 GiB | 1,310,720 | 88 MiB | 4.9 s | 0.36 s | 21.1 B |

Extrapolated to 1 TB: 2,700 armed slots take 23 s, the journal up to 7 s, and replay 3.3 s of CPU.
Twenty disks start within 60 s on three or more threads. The replay profile is flat: varint decoding,
two map lookups and the digest.

## CPU and queue depth 1

`store_benchmark file`, measured on a shared machine with a load average of 45 to 80 on 32 cores, so
only the differences within a run mean much. Microseconds per request, store / device alone.

| Run | Write | Read |
|---|---|---|
| tmpfs, depth 32, CPU | 15.9 / 14.3, 25.6 / 18.9, 20.1 / 12.0, 14.4 / 13.3 | 12.3 / 11.6, 24.3 / 19.8, 20.5 / 14.7, 15.5 / 12.2 |
| ext4, depth 1, latency | 322 / 1,050, 840 / 812, 966 / 1,067 | 118 / 138, 288 / 314, 192 / 214 |

## What the tests catch

Ten rules were removed one at a time: both generation checks, the pending-record rule, the armed set
in snapshots, the records of recovered writes, the data checksum in recovery, apply-if-absent, the
page chain, the durability of an arm record, and replay of the older half. The random crash test
caught eight. It missed the older half, because its snapshots fit in one commit, and the page chain,
because its commits rarely had several pages. It now has larger snapshots, the chain has its own
test, and all ten are caught.
