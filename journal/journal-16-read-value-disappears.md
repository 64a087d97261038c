# A value that a read returned disappears after two faults (open)

**Found by** the simulation ([seed 37625](rollback-limits.md)); an independent tester (a model) of faulty
media confirmed it on real processes.

**Symptom.** An unacknowledged write reaches two disks, and a read returns it. Both disks die, or one is
rolled back while the other is offline or corrupt. The next read returns the older value.

**Cause.** A version is visible with two holders, and the third disk knows nothing of it.

**Not fixed, and no fix has been built.** Options, on paper:

| Option | Verdict |
|---|---|
| Refuse a synchronization that cannot exclude such a write | The survivor's state is that of any double failure, so each would need the operator |
| Detect rollbacks by a commit counter in the map | Covers no double loss, and no rollback of less than a heartbeat |
| Return a version only once the whole write set holds it | Sound. To keep reads at two replicas, writers must tell replicas which versions are saved, and other reads must wait for the replacement of a silent member. |

**Test.** `test_read_stability.py`, which is expected to fail.
