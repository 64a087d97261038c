# A rolled-back disk revived a discarded write (core-2, followup-1, A1)

- **Found by** independent testers (models), on real processes, and A1 by an audit of the documents.
- **Symptom.** A write reached one disk before its writer died. That disk lost it, by a rollback, a salvage or the reversion of a corrupt block. A new session then zeroed or read
  the block, and took a snapshot. When the disk returned with the write, it replaced the acknowledged zeros and changed the snapshot, while `fsck` passed.
  Separately, two old images beside an offline member served old data.
- **Cause.** All members had agreed on the older version, so it was final without a ballot, and nothing outranked the write. No record told an image from a restarted disk.
- **Fix.** [The map records each disk's incarnation](../disk-incarnations.md), and a disk that does not know it counts as salvaged. The model showed a further hole, also for real salvages: a pending
  write on the target of a move kept the discarded version from being disproved. A salvaged replica above the read floor now copies the highest version.
- **Test.** `tests/simulation/incarnation_test.cc`, `spec/discard.pml` and `spec/incarnation.pml`. Half of the random simulation's rollbacks now use an image from before a restart.
  The seeds from 125,000,000 on [find this bug](../tests-changed-with-the-fixes-of-0.4.md#the-random-simulation-and-three-losses) when the fix is removed.
- **Cost.** [More waits, and a periodic commit](../disk-incarnations.md#cost).
