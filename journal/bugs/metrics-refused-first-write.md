# A refused first write was missing from the metrics

**Found by** the integration tests.

**Symptom.** `evac_volume_failures_total` omitted writes that got `EPERM`.

**Cause.** The gateway now [acquires the writer](fencing-6-write-before-disconnect.md) before the write, which was the
only measured step.

**Fix.** A failed acquisition counts as a failed write.

**Test.** `test_each_volume_has_its_own_traffic_and_space`.

**Cost.** None. The latency of a first write still omits the acquisition.
