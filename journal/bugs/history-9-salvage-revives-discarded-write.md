# A salvage revived a discarded write

- **Found by** an independent tester (a model) of recorded histories.
- **Symptom.** A former owner's writes had reached one disk, which left the extents, rejoined them, and then lost its
  journal. After the crash of another server, 32 of 48 zeroed blocks and 32 of 48 read blocks had the former owner's data.
- **Cause.** A salvage indexes freed slots too. A synchronization left a local version above the floor alone, and the union
  rule copied it. The volume was settled, so no owner decided the block again.
- **Fix.** A salvaged version of a fenced generation counts only if another member has it or a higher one. Otherwise all
  synchronizations ignore it, and its replica reverts the block before it is verified.
- **Left.** If the only other answer of `current` is unverified, that member can have been rolled back, so the salvaged
  version is kept. That takes a failed disk, a restart and a salvage at once, and was [fixed later](union-rule-after-takeover.md).
- **Test.** Both cases of `SalvagedTakeoverTest.SalvageRevivesNoWriteOfAFormerMembership` fail without the fix. The rule is
  not in the Spin model.
- **Cost.** A second synchronization of such an extent; not measured. It needs format 3, and changes no format.
