# qemu-img crashed on a long chain of backups (backup-9)

**Found by** an independent tester (a model).

**Symptom.** `qemu-img convert` 7.2 ended with `SIGSEGV` at 1,170 files.

**Cause.** Nothing bounded a chain. qemu opens it recursively, with a descriptor for each file.

**Fix.** The backup after 400 files is a full one. That covers a year of nightly backups.

**Test.** `BackupDirectoryTest.ChainEndsAtItsMaximumLength`.

**Cost.** The space of that full backup. Existing longer chains still need `backup restore`.
