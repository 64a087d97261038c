# Disk format 4

One format has to serve writer sessions, shared volumes, the write log, snapshots and larger extents, so that disks migrate once.
[Joins](data-keyed-by-join.md), [volume ids](random-volume-ids.md) and the [migration](disk-migration.md) have their own entries.
In `src/disk/engine`, all of them together add 2,582 lines and delete 1,209.

## Range trims

A trim of a shared volume must leave a version on holes too. With one record for each block, that takes 16,384 records per GiB.

| Option | Verdict |
|---|---|
| A range in the journal, and single entries in memory | The index limit would no longer bound the memory. |
| Ranges beneath the entries, like floors | Two records could describe one block, and a reversion to a hole still has to split a range. |
| All trims as ranges | A scattered trim would take 24 bytes of memory instead of a packed entry. |
| **Ranges beside the entries, and disjoint from them** | A disk of 8 MiB holds the trims of 200 GiB (`TrimRangeTest`). |

Tables and digests show a range as single blocks, so synchronization is unchanged. A copy merges them again.

**A bug on the way.** The check for a newer write indexed the request's vector, which for a range has one element. The unit tests
passed at `-O2` and failed at `-Oz`, and 17 of 300 simulation seeds failed once shared trims used it.
`SkipsExactlyTheNewerBlocksAtAnyPositions` now covers every pattern of six blocks.

## A change of version without a rewrite

| Option | Verdict |
|---|---|
| Rewrite the slot's header in place | A torn write destroys an acknowledged block. |
| Accept any header with a lower version | After a lost write, an older slot of the same block would be served. |
| **Keep the header's version in the index** | Up to 28 bytes for each changed block, until it is overwritten. |

A salvage finds the contents at their former version. That is a rollback, and a salvaged disk is no witness.

## Fields for later features

| Feature | Plan |
|---|---|
| Write log | Set its bit, take free slots for `log_ring` and `spill_zones`, and commit a `log_position` with each destaging. A checkpoint must repeat it. Frames need their own magic number. |
| Snapshots | Key the index by the `layer` of records and slot headers, and set the bit before the first one above 0. |
| Extent sizes | Store the size in the `join` record and in slot headers, for a salvage. Zones and bounds checks still use the superblock's size. |
| Range digests | Nothing is stored. Keep one sum for each 64 MiB in `ExtentIndex`. |

## Tests that depended on one random sequence

An opening now makes fewer reads, which shifts the simulated seek times. `BurstOfWritesPrecedesReadsOfBusyVolume` then failed. It
fails for 183 of 400 seeds with the engine of 0.3, and for 197 with this one. Its burst of 24 writes equalled the time for which
reads yield, so it now has 16 writes and 25 rounds. A read-ahead test needed about 116 s of its 120 s of virtual time, and now reads
its replicas concurrently. The expected failure of `OvertakingTest` passed in five runs, and now has nine.
