# Digests of 64 MiB ranges

## Problem

A synchronization compared one digest, and then whole tables. One differing block cost 32 ms of CPU time in an extent of 1 GiB, and 1 s in one
of 16 GiB, which ruled out [larger extents](extent-sizes-by-volume.md). `fsck` pulled all three tables of every extent into one thread: by
extrapolation, 12 days at 100 PB, while the disks can read everything in a day.

## Options

| Option | Verdict |
|---|---|
| Synchronize range by range | Each range needs its own floor and reservation. Worse, an extent that was written at random has its ranges interleaved on the disk, so a drain would seek for each block. |
| The requester sends its digests, and peers omit the equal ranges | One round, but each peer omits other ranges, and filling them in needs a snapshot of the local table, which is the cost to avoid. |
| A tree of digests | 256 digests are 2.3 KiB. A second level would add a round trip to save that. |
| Store the digests in the journal | An opening already visits every entry, so they cost it nothing, and the disk format stays the same. |
| **The summaries carry the digests, and a second round lists the differing ranges** | Chosen. |

No rule of the protocol is new. Blocks are independent, so the first round decides an equal range, as it has always decided an equal extent. The
exception is the floor, which outranks the holes of all ranges: one that has risen between the rounds could hide a block that an omitted range has
received meanwhile. Whole tables follow then.

Above a quarter of the written ranges, a comparison takes whole tables, because only those list all blocks in the order of the disk.
A range with a corrupt block always counts as differing; that is the most frequent repair, and no digest of versions shows it.

## Results

`compare_tables`, one run on a machine under a load of 95.

| Extent, GiB | 1 | 4 | 16 |
|---|---|---|---|
| CPU time with whole tables; with digests, ms | 32; 1.0 | 180; 1.3 | 1,022; 1.2 |
| Stall of each source's thread, ms | 3.0; 0.16 | 14; 0.20 | 77; 0.19 |

`fsck` now fetches no table of an extent whose copies are equal and intact. So `blocks_checked` counts blocks with data, and no longer trim records.

## Not built

- A move still takes whole tables, so it costs the first figure of each pair once. For 16 GiB, that is 0.1% of the copy's 16 minutes.
- The records that snapshots retain have one digest for the extent. A replica that has missed the first overwrite after a snapshot takes whole tables.
- Raising a floor compares every trim record, so its threshold of records grows with the extent size.
