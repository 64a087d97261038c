# `map reconcile` returned before the cluster served

**Found by** a developer (a model) who removed the sleep that [lineage-3](lineage-3-image-of-a-stopped-cluster.md) had added to the set-up `repeat_growth`.

**Symptom** (simulated). After a rebuild from half of the servers, the command returned before any volume could be opened or changed.

**Cause.** It did not wait for the servers' confirmation of the map, which takes 1.5 s unless most disks report.

**Fix.** It waits for that, unless too few servers run for a confirmation, which the check `map_unconfirmed` reports.

**Test.** `repeat_growth` has its original form again. Its three tests in `IncompleteMapTest` fail without the fix.

**Cost.** Such a rebuild returns one or two retries of a second later.
