# A mirror without any pull raised no check (backup-13)

**Found by** an independent tester (a model), on real processes of release 0.4.

**Symptom.** The source's group had no snapshot, and the mirror stayed `idle` for ever.

**Cause.** The lag was measured from the last snapshot.

**Fix.** Without one, it is measured from `mirror start`.

**Test.** `test_mirror_without_new_snapshots_is_reported_as_lagging`.

**Cost.** `mirror_lagging` also shows during a long first pull, when a promotion would indeed fail.
