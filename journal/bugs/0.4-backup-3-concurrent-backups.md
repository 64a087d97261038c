# Concurrent backups destroyed a file or continued a former chain (backup-3, followup-6)

**Found by** two independent testers (models).

**Symptom.** Of two `backup create --full`, one renamed the other's empty file over an intact backup, and exited 0. A scheduled backup beside a full one
continued the former chain, as did all later ones, so deleting that chain lost them. A repeated backup of an older snapshot moved the hold back to it, with the
same result once the newer snapshot had expired.

**Cause.** Each temporary file had its own lock, which was taken after its creation. The base was the newest snapshot with a file, whatever chain that belonged
to.

**Fix.** `BackupDirectory` holds one lock from the choice of the base until the hold has moved. A chain that a later full backup of the volume has ended is
never continued, and the hold ends on the base of the next backup.

**Test.** `test_backup_directory.py`, `BackupDirectoryTest.NeverPublishesTheFileOfAnotherCommand` and `FullBackupEndsTheFormerChainsOfItsVolume`.

**Cost.** Backups of several volumes to one directory run in turn. A backup reads all manifests of the directory.

**Options.** A `flock` on the directory itself needs no file, but NFS does not share it between hosts. Always refusing would break jobs that back up several
volumes in parallel, and always waiting would pile up scheduled jobs behind a hung one. So the lock file names its volume.

**Found by a tester of this fix (a model).** A snapshot could expire while its backup waited for the lock. The command now holds it first
(`test_backup_holds_its_snapshot_while_it_waits_for_the_directory`). Later testers found two more:

| Symptom | Fix | Test |
|---|---|---|
| Two clusters that backed up volumes of one name to one directory ended each other's chains, so each backup was a full one. | The manifest has the volume's creation id. The name decides only for manifests without one. | `test_full_backup_of_another_volume_of_the_same_name_ends_no_chain` |
| A `reader` whose interrupted backup still had its second hold got none for the wait. | The waiting command then moves that hold, and keeps the one of its base. | `test_waiting_backup_of_a_reader_replaces_the_hold_of_an_interrupted_one` |
