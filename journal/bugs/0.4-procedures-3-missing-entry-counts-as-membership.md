# A rebuild merged the copies of former members (procedures-3, procedures-4, J7, J8)

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** Disks with a full record space had left an extent, by a repair or by `volume accept-loss`. They took part in a later rebuild, which exited 0. Their old data then replaced
  acknowledged zeros, and a discarded write returned.
- **Cause.** Only a stored entry could show that a copy was outdated, so data without one always made its disk a holder. The rebuild also erased the join of such a holder.
- **Fix.** A disk reports the join of data without an entry. A membership that the latest entry does not list is outdated if that is proven, and otherwise leaves the extent unconfirmed. So do four holders without any entry.
  [Map format](../../docs/reference/map-format.md#rebuilding-an-entry) has the rules.
- **Rejected.** Dropping every such copy that the latest entry excludes. The entry can be the outdated one, and the copy can be of another history or from a disk that an earlier rebuild has missed.
- **J7** suspected that such a holder of another history is freed or merged. It was not freed, because the rebuild erases its join. It was merged, and now leaves the extent unconfirmed.
- **No entry at all.** A replaced disk passed for a missing member. Waiting beside any absent server was tried, and made a volume unreadable whose three holders were intact (`UnrecordedVolumeTest`). Only a disk that the lost map
  had as absent can still have a replaced copy, so the extent waits only if it has such a holder.
- **The missing member is destroyed.** That wait ended only with `accept-loss`, which merged the replaced copy. The disks store the same whether or not the holder was replaced, but the rebuild need not know:
  two holders that were online, and have joined no later, have all its acknowledged writes. It is now left out beside them, and the extent is repaired. A later joiner does not count, because it can be an incomplete target.
  With two missing servers, or after a rebuild has missed the holder, it can have the writes of another history, and is kept.
- **A second fault in the same rule.** The test whether an earlier rebuild had missed a disk read a flag that the table had already cleared for every present disk. It now uses the lost map's value.
- **Left.** Where the extent stays unconfirmed, `accept-loss` merges every copy, as it says. So does a second loss of the map, because the first rebuild has recorded the holder as online, and the full disks cannot store its entry.
- **Test.** `tests/unit/controller/missing_entry_test.cc`, and `DiscardedWriteTest.RebuildWithoutAnyEntryRevivesNoWriteOfAReplacedDisk`. Spin has no model of the rebuild.
- **Cost.** With a full record space, an extent that was moving at the loss of the map, or has an outdated copy beside a missing disk, is unconfirmed. A holder that was absent and not replaced is copied again.
