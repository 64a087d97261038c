# A repeated backup exited 0 for a name that was not durable (followup-7)

**Found by** an independent tester (a model).

**Symptom.** A backup was killed behind its rename and repeated. After a power loss only the temporary file remained. By the code, `map backup`, the map keys of
a rotation and new directories were not durable at exit either.

**Cause.** An existing name counted as durable, and `write_text_file` and `create_private_directory` flushed no directory.

**Fix.** Taking the directory's lock completes or deletes every interrupted backup, and flushes the directory and its parents. Both functions flush their
directories.

**Test.** `BackupDirectoryTest.LockMakesTheBackupOfAnInterruptedCommandDurable` and `TextFileInANewDirectoryIsDurable`, which replace `fsync`.

**Cost.** One more `fsync` for each text file.
