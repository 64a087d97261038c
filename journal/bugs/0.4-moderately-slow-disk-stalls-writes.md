# A moderately slow disk still stalls writes (evacuation-10, open)

**Found by** the check of release 0.4.1 (a model), with the script of the [earlier bug](evacuation-10-degraded-disk-stalls-writes.md).

**Symptom.** One of eight `hdd` disks took 52 ms more for each request, at 220 requests a second. No request failed. The longest stalls, **measured** on a saturated host:

| Build | Seconds |
|---|---|
| 0.3.0 | 5.6 |
| 0.4.0 | 8.1, 10.1 |
| 0.4.1 | 5.9, 9.1, 9.6, 9.8, 10.8, 10.9 |
| 0.4.1, with 500 ms more, which makes the disk an outlier | 0.6, 0.6 |

**Cause.** Not traced. The disk is no outlier, so an extent leaves it only by the [rule for long queues](../../docs/design/failure-detection.md). In one run, the stalls came in waves, of which the longest grew for 9 s.

**Not fixed.** It was found half an hour before the release, and no fix was tried. `SaturatedDiskTest` does not show it.

**Test.** `moderately_slow_disk_stalls_writes.py`, which is expected to fail.
