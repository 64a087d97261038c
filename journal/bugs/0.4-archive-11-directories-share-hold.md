# Two backup directories shared one hold

**Found by** an independent tester (a model), on real processes.

**Symptom.** With one `reader` certificate, daily backups released the base of the weekly ones, which were then full.

**Cause.** A restricted certificate could use only the hold with its own name.

**Failed attempt.** A hold `NAME:SUFFIX` for each directory, within the certificate's limit of two holds, was undone. Two bases used both holds, so a snapshot expired under its own backup.
A mirror with the same certificate stopped for good, and the command of 0.4 could no longer back up.

**Fix.** It can also use `LABEL@NAME`, and a backup labels its hold with the hash of its directory. No name contains `@`. A plain prefix would have let `vault` release the holds of `vault-2`.
Against a controller of 0.4, it uses the former name. A first version also moved the former hold, but a tester found that it took a mirror's, so the operator releases it.

**Cost.** A certificate can keep eight snapshots of a volume instead of two. Mirrors keep the plain name, so two secondaries still need two certificates.

**Test.** `test_reader_certificate_keeps_one_base_for_each_directory`.

## Two regressions of this fix

A tester of the fixes (a model) found both on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A job with a new directory each week was refused at the fifth. | Nothing released the holds of the former directories. | A fourth directory releases the hold of the oldest base, and warns. That leaves one for a mirror. If a concurrent backup takes that room, it repeats both steps. The command does it, because the controller cannot tell a backup's hold from one that must stay. | `test_reader_certificate_backs_up_to_ever_new_directories`, `test_backup_makes_room_again_after_another_has_taken_it` |
| Beside controllers of 0.4, one backup in four failed. | An upgraded controller offered labels, and one of 0.4 was the first to answer the hold. | After that refusal, the command asks each controller in turn. Using the plain name instead could take a mirror's hold. | `SnapshotHolderTest` |
