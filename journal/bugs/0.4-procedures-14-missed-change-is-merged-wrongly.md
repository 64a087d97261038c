# Missed renames lost names, and restored a fence

**Found by** an independent tester (a model), on real processes. It was suspected before (J28).

**Symptom.** Two volumes whose exchange of names a rebuild had missed both became `recovered-ID`. A fence that was lifted on the rebuilt map returned with a missed rename.

**Cause.** A completion commits one volume at a time, so each name of a cycle was taken. The merge of a missed name added all fences of its copy.

**Fix.** The volumes of a cycle first take temporary names, and the completion repeats. One transaction for the cycle, as the tester proposed, would limit its length.
A copy adds no fence if the rebuild knew all its fences and an `unfence` has followed.

**Tests.** `MissedNameTest.ExchangedNamesAreTakenIn` and `VolumeLineageTest.MissedRenameRestoresNoLiftedFence*`.

**Cost.** None. A copy with a missed fence still adds all its fences, because it has one revision for them.
