# `fsck` never ended while a disk was stalled

- **Found by** an independent tester (a model) of the operator's commands.
- **Symptom.** With one hung disk, the command printed nothing and did not exit.
- **Cause.** The requests about a disk's metadata skipped the admission check, and callers are released only when a
  stall begins.
- **Fix.** All of them are refused while the disk is stalled, and `fsck` reports that disk.
- **Test.** `test_fsck_names_a_stalled_disk`.
