# Overwrites got ENOSPC after a full disk had returned (requests-4)

**Found by** an independent tester (a model) that checked a record of clients' requests.

**Symptom.** A full disk's server was down while 32 MiB of new blocks were acknowledged with a substitute, which then had 24 MiB free.
After the return, the extent stayed blocked, and overwrites of those blocks got `ENOSPC` after 30 s.

| Cause | Fix | Test in `FullMemberReturnTest` |
|---|---|---|
| The return cancelled the transition. When the full member then failed its synchronization, placement demanded space for a second copy on the substitute. | If no other disk has the space, a former target is tried once, and its synchronization decides | `SubstituteNeedsNoSpaceForASecondCopy` |
| Found by reading: a writer could not return from a full substitute to an evicted member that was draining, because every flag counted as write errors. The leader's move hid this, unless it was late, as in a failover. | Only a flagged member that has reported write errors prevents the return | `OverwritesReturnToAnEvictedMemberThatIsDraining` |

Each test fails without its fix. The tester's script failed before and passed twice after; the second case was only simulated.

**Rejected on paper.** Trying evicted targets again, or subtracting the size that each stores. Two full disks could then alternate in the
write set without end, because sizes are estimates. A client's request for space still needs room for the whole extent, because the writes
that it mirrors use the reserve.

**Cost.** One more transition if the former target is full too. No format changes.

**Still open.** If neither disk can hold the extent, the overwrites of the missed blocks get `ENOSPC`, until the member has room for those
blocks or another disk for the whole extent. The options and a failed attempt are those of [the outage itself](full-cluster-outage.md).
`MapStopsChangingIfNeitherDiskHasSpace` expects that failure.
