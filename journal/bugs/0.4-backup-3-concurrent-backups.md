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
(`test_backup_holds_its_snapshot_while_it_waits_for_the_directory`). Still open: two clusters that back up volumes of one name to one directory end each other's chains, so each
backup is a full one. The manifest needs the volume's UUID.
A `reader` whose interrupted backup still has its second hold gets none for the wait, which is open too.
