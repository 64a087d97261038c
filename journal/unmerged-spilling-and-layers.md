# Spilling and layers: in the history, but not in the product

These commits are ancestors through a merge that takes none of their contents, so cherry-pick them.

| Commits | Contents | Why they are not in the product |
|---|---|---|
| fedf2aee, 90164d3d, e153d45f | Spill zones, four moves per disk, a read-back that reaches the medium, the scheduling limits of 9d38269, and their measurements | They fail seeds 65 (a write exceeds 0.3 s) and 250 of the CI's range. |

Without spilling, the log on hard disks is slower than direct writes on busy servers: a rolling restart at 1.5 times the reference load has a longest
write of 6 instead of 2.1 s (simulated). With it, that write takes 0.6 s.

With spilling, three alternating runs on 120 disks at the reference load drained at 10.9, 13.2 and 16.3 MB/s per disk to the last cutover, and with flash at 17.0, 16.7
and 18.8 (measured). The drains lasted only 39 to 108 s, and the host was short of CPU time in the first two rounds.

Review points: a spilled block returns home without a read-back. `ReadsAgedExtent...` now waits two minutes first, and the storm model runs for 100 instead of 300 s.
The idle read p99 of small, slow disks rises to 1.4 s, which lets the script of that overload pass without a fix.

## Seed 250

On 90164d3d, `simulate --seed 250 --verbose` reports `block_index=0 changed under its session`. Connection 13 reads 8, connection 10 then writes 30 during a live migration,
and the session of connection 13 reopens as connection 17 and reads 30. The disk engine has no part in the trace, so the product can have the same fault.
All three connections have the same token, so the write is the session's own, and the monitor is probably wrong. That is not confirmed. Trace it before any further speed work.
