# A missed fence or restore was dropped after a rollback of etcd

**Found by** an independent tester (a model) of the fixes of map recovery.

**How it showed.** After the disks had returned and the map was reconciled again, the fenced host wrote, and
the restored volume was in the trash.

**Cause.** The volume's origin stored the rank of its copy, which after a rollback exceeds every revision.

**Fix.** The origin stores the highest revision of all copies that the rebuild saw. That of the winning copy
alone would let a copy of the rolled-back map pass for a missed change.

**Test.** `FenceThatOnlyAbsentDisksRecordIsTakenInAfterARollback` in tests/simulation/incomplete_map_test.cc.
Without the fix, it fails.

**Cost and limits.** A missed change is still dropped if the rolled-back map has rewritten the volume's record
at a higher revision, which only a [majority of outdated servers](journal-12-outdated-servers-serve-old-blocks.md) permits.
`MissedFenceIsMergedAfterARolledBackMapHasRewrittenTheRecord` is expected to fail. No fix was tried: a copy has no timeline, so it
cannot be told from an outdated one whose fence was lifted.
