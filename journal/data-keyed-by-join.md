# Stored data is keyed by its join

**Problem.** A disk that returned to an extent could serve blocks of its former membership. Release 0.3 inferred that from
stored entries and map revisions, and reverted suspicious blocks. That reversion destroyed an acknowledged write in seed 32713.

| Option | Verdict |
|---|---|
| The join in every call of the store, with several joins of an extent side by side | Changes every caller, and needs a rule that frees the hidden ones. |
| Drop unless the joins are equal | A rebuild of the map erases the join of a holder in order to keep its copy. Equality would drop that copy, which can be the last one. |
| Equality, and relabel the data after a rebuild | Slot headers keep the old join, so a salvage would discard those blocks. |
| **Drop only a lower join epoch** | One rule. A join of 0 keeps everything, and the disk's label never falls. |

The design has the join in each index record. The journal is sequential, so one `join` record before an extent's first
record says the same, for about 10 bytes an extent instead of up to 16 a record. Slot headers each have it.

**Migrated data** gets the epoch of the disk's stored entry, not that entry's join. The two are equivalent under this rule, and
the epoch needs neither the disk's id nor the entry's type.

The design gives data without a stored entry no join at all. But a disk with a full record space evicts entries, and all
three members can evict the same one, so the upgrade would drop every copy of a moved extent. A join therefore includes its map
revision, and unlabelled data belongs to any join that began before the migration. This is the test that 0.3 made.

**A rejoin in format 1 cannot be repaired afterwards.** Release 0.1 recorded no join, and kept the blocks of the former membership. Take two runs that end with
version W on disk X, an older version on the other two members, and W's writer fenced:

1. W reached only X. A takeover discarded it while X was no member, and X rejoined under 0.1.
2. W was acknowledged, and the other two disks were rolled back later.

All three disks and the map are equal in both runs. The first must drop W and the second must keep it. Waiting for members adds nothing, because all have answered.
If a read or copy of 0.1 has since spread W to a second disk, the state even equals that of an acknowledged write and one rollback.
So the protocol keeps W, which loses no acknowledged write, and `docs/operations/upgrading.md` states the limit. A rejoin under any later release is recorded.

**Limits.**

- A salvage cannot tell two memberships apart that both precede the migration.
- A disk that is salvaged during its migration has no reliable revision. Its extents without a label then pass for any join.
- Not tested: a rebuild that merges two histories, with a holder that has no stored entry and a later join in the other history.
