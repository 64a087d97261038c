# A completion discarded a missed change of owner

**Found by** an independent tester (a model) of map recovery.

**Symptom.** A volume passed from host A to host B, and the map was rebuilt with `--allow-incomplete` from an outdated disk. After the
other disks had returned and `map reconcile` had run again, B got `EPERM`, and A could write.

**Cause.** `merge_missed_change` took only the name, the trash state and the fences from the later record.

**Fix.** It also takes the owner, unless the volume's generation has risen since the rebuild. A host that has written since then keeps
the volume, because the missed owner's cache is outdated.

**Test.** `MissedOwnerIsTakenUnlessTheVolumeHasHadALaterWriter` fails without the fix.

**Regression.** An independent tester (a model) of this fix showed that a missed rename then fenced the missed owner of the new name.
Only the stored owner is now evicted; `RenameKeepsTheMissedOwnerOfTheNewName` fails without that.

**Two rebuilds.** A second incomplete rebuild raises the generation too, so it counted as a writer, and the missed owner was dropped. A model
suspected that by reading, and simulation confirmed it; missed fences were kept. The record now keeps the generation from before the
rebuilds, and the copy with the higher one gives the owner. `OwnerAndFenceThatTwoRebuildsHaveMissedAreMerged` fails without that.

**Cost.** One tagged field in the volume's record.
