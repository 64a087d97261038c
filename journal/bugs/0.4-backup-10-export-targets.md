# An export mixed text into its image, or replaced a new file (backup-10, backup-18)

**Found by** an independent tester (a model).

**Symptom.** `volume export NAME /dev/stdout` appended its final message to the image. Without `--force`, an export replaced a file that had appeared since its
start.

**Cause.** Standard output was recognized by its spelling, and the file was checked only at the start.

**Fix.** The target is compared by inode with standard output, and with standard error, which is refused. The rename has `RENAME_NOREPLACE`. If the file exists
or the file system lacks that flag, the export locks the file, and replaces it only if it is empty.

**Test.** `test_export_to_another_name_of_a_standard_stream`, `test_export_keeps_a_file_that_has_appeared_meanwhile`.

**Cost.** `volume export NAME - 2>&1` is refused.
