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
  had as absent can still have a replaced copy, so the extent now waits only if it has such a holder.
- **Left.** Once the missing member is removed, the disks store the same whether or not it had replaced that holder. Waiting would not end, and leaving the holder out can give up a real copy.
- **Test.** `tests/unit/controller/missing_entry_test.cc`. Spin has no model of the rebuild.
- **Cost.** With a full record space, an extent that was moving at the loss of the map, or has an outdated copy beside a missing disk, is unconfirmed.
