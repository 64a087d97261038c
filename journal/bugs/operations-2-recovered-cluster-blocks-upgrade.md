# A cluster that release 0.1 had recovered could not finish the upgrade

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A server that restarted during a cutover kept the moved extents, so `status --wait` never returned. The
advised `map reconcile` then stopped all I/O.

**Cause.** At format 1, a copy counted as moved only if its entry was from the first history. A rebuild by 0.1 starts
another history and records no origins.

**Fix.** Format 1 uses the rule of the later formats. Only 0.1 leaves a rebuilt map at format 1, and it waits for every
disk that has not failed.

**Test.** `test_disk_frees_moved_extents_of_a_map_that_the_first_release_rebuilt`.

**Cost.** None.
