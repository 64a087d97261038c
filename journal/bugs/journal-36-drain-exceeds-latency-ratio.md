# A drain exceeds its latency ratio (journal-36, open)

- **Found by** the storm benchmarks of release 0.2.
- **Symptom.** Client p99 rises by more than `latency_ratio` behind a slow uplink, on servers that are short of CPU time, and with one-block
  extents. Each write of a continuously rewritten block takes about 200 ms while its extent is copied.
- **Cause.** The disk scheduler and the copy window [each spend the whole tolerance](../copy-window.md#what-is-missed), and neither limits a move's fixed CPU time.
  A target delays a hot block's writes on purpose, so that the copy advances.
- **Fix.** None was tried. No data is affected.
- **Test.** tests/unit/engine/scheduling_test.cc expects the misses on busy disks and of a hot block. Only `bench/storm/run.py` and `bench/cluster/` show the others.
