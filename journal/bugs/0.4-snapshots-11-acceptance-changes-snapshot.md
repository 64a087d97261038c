# Snapshots changed after `accept-salvage` (snapshots-11, J3, A18, A2)

- **Found by** independent testers (models), on real processes.
- **Symptom.** An old image was added at another server and accepted. A locked snapshot stayed `ready`, and read the data from before it. In A2, a disk that was `failed` at the acceptance
  returned, and its versions replaced the accepted ones, also in later snapshots.
- **Cause.** The acceptance took every relocated disk for the original. It also [fenced no absent member](snapshots-salvage-beside-an-absent-member.md).
- **Fix.** The mark of a relocated disk holds its map revision and the latest snapshots of up to 256 volumes. If the volume has a later one, or the disk had not stored a cutover to it, they lose the accepted extents. Such a disk is also refused
  beside an offline member. The failed members of an accepted extent get new joins, so they drop their copies. The acceptance first synchronizes all extents, not only those with snapshots.
- **Rejected.** Damaging the snapshots of every relocated disk, which would cost them whenever drives without serial numbers are moved. For A2, marking the failed disk as outdated: only fenced versions are disproved, so
  the writes of the present session and of shared volumes would still return.
- **Test.** `AcceptedCloneTest`, `DiscardedWriteTest.FailedMemberThatReturnsAfterAnAcceptanceChangesNoRead`, the former expected failure in `test_snapshot_losses.py`, and `acceptance_renews_join` in Spin.
- **Cost.** One map commit for each page with such an extent. A failed disk that returns before its replacement counts as salvaged. Beyond 256 volumes with snapshots, any missed change of a volume's record costs its snapshots the accepted extents.
- **Wrong guess.** `AcceptedCloneTest` first passed without the fix, because a periodic renewal had revealed the clones. It now makes the map refuse the renewals.
- **Regression.** The first fix compared only the revision. An independent tester (a model) moved three intact disks while the writer disconnected, and the acceptance damaged a locked snapshot (fixes3-2).
