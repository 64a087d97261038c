# One corrupt block cost its whole extent when the draining disks died

**Found by** an independent tester (a model) of durability. The fix of media-2 caused it.

**Symptom.** A move waited for one corrupt block, and its sources died. The other 63 blocks were on healthy disks,
but returned errors, and `status` reported a lost extent.

**Cause.** The union rule needs an answer of each copy set, and nothing showed that the new members had all else.

**Fix.** A new member of a blocked move stores the unreadable versions as lost blocks and reads its other copies back.
The leader records it in the entry's `synchronized_members`, where it stands for `current` once those disks have all
failed. The move then cuts over. The sources become [former holders](moves-1-returning-disk-frees-last-copy.md), so one
that returns restores the lost blocks.

The retries of such a drain also changed the flagged member that stays, because each failed read raised a risk score.
Placement now prefers the set that is closest to the present write set.

`extents_blocked` was 0 for 28 s beside a slow survivor, because each attempt at the block takes seconds there, and every
failed job was repeated once for a "changed" source. A job that has tried all sources now ends.

**Tests.** `BlockedMoveTest.ServesCopiedBlocksAfterSourcesFailAndTargetsRestart` and `ServesCopiedBlocksAfterSlowSurvivorFails`
fail without the fix.
`ReturningSourcesKeepTheirBlocks` no longer requires that the failed sources stay members, and still requires every block.

**Cost.** One more epoch and one read-back for a blocked move. A tagged field in the entry and one in the table response;
both need format 3. CPU and drain rate were not measured.

**Not covered.** The sources die before a new member has been recorded, or after the transition was cancelled; or all disks
of a `retained` set fail too. Those are three lost replicas, and `volume accept-loss` keeps what the targets have.

**Failed attempts.**

- The same rule without former holders let a returning source free the last copies
  ([merging-1](merging-1-returning-source-frees-last-copies.md)). It also kept its proof in the targets' memory, which a
  power loss erases.
- A member counted only while it was in every later write set. After a power loss the leader retargeted once before the
  targets had registered, and the proof was gone. Each later write set is a copy set of its own, so only a cancellation
  has to clear the list.

**Rejected on paper.** Keeping the failed sources in `retained` after the cutover. The extent would never settle, would
count as having no copy, and the union rule would spread the sources' discarded writes.
