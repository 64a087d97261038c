# Deleting snapshots aborted all three servers of an extent (snapshots-1, review-1)

**Found by** two independent testers (models), one of snapshots and one who reviewed the design.

**Symptom.** One block had a version for each of 230 snapshots. Two distant snapshots were deleted together, or the oldest was deleted and the block written.
The extent's servers aborted in `JournalWriter::append_record`. After the two deletions they did so again at every restart, because the reclamation is deterministic.

**Cause.** A `layer_change` had one range of erased layers, so a change at both ends of a chain repeated every version in between. A version takes about 20 bytes once
revisions have 51 bits, and a page holds 4,028. The checkpoint divided long chains, but the record of a change did not, and no test had a chain of 256 versions.

**Fix.** `make_layer_changes` returns one change for each run of records that differ, and never repeats an unchanged one. Eight changes form a journal record, and the last change sets the head.
A crash can leave any prefix. That is safe, because a write and everything that it replaces are one run, and each other run erases only versions that no snapshot reads.
The index applies the changes, and frees slots, once the last record is durable. `journal_page.cc` asserts at compile time that the largest record of each kind fits a page.

| Option | Result |
|---|---|
| A list or bitmap of the erased layers in one record | Not built. It changes the format, and its size still grows with the chain, which has no bound while a replica has not reclaimed its versions. |
| One pending write for each run | Not built. Each would hold a copy of the chain: 128 copies of 256 versions for one block. |
| **One pending write with several records** | The format is that of release 0.4, whose checkpoints already have changes without a head. |

**Tests.** `LongChainTest.*` (two of the three abort without the fix) and `LayerIndexTest.EveryPrefixOfChangesGivesEachSnapshotItsPreviousOrNextVersion`.

With the fix removed, one of the first three seeds that take about 250 snapshots at large revisions aborted in the same place (250000005).

**Cost.** None in the format. A change with one run has the same record as before.

**Upgrade.** With 256 snapshots, all three servers of release 0.4 aborted, and again after a restart. Started with this fix, they reclaimed the two versions, all 254 snapshots had their contents, and `fsck` was clean.
