# A storm whose disks die, hang, return errors and slow down

**Found by** a developer (a model) of moves and placement.

**Method.** `bench/failover/check_drains.py` fills 36 extents of 1 GiB on 36 `nearline` disks, and drains 12 disks under 660 verified
requests a second. Two pairs of them die, and the others hang, return errors or slow down. Every move with a readable source must end
within an hour. The script then checks the reports of the others, and destroys two servers.

**First result (measured on a loaded host): all three runs failed** the first check. No member of an
unfinished extent was listed as safe to pull.

| Seed | Extents left after an hour | Of those, with a readable source | Reported as blocked |
|---|---|---|---|
| 1 | 3 | 2 | 2 |
| 2 | 3 | 2 | 2 |
| 3 | 1 | 1 | 0 |

**Traced** in [storm-1](bugs/storm-1-last-source.md) and [storm-2](bugs/storm-2-targets-replaced-without-end.md). Each of these extents had two dead or stalled members, and a third that was slow or failed its writes.
Two such sources refused the copy with `request_count=1025, above the limit of 1024`.

**Fixed.** An earlier run showed two further bugs. Each test fails without its fix.

- A repair took back a member that hung for 7 s of every 20, and each new write set interrupted its copies: 236 epochs without a
  cutover. It now keeps its targets if the member is flagged, or after three epochs. Test: `RecurringHangTest`.
- A move stayed `blocked` while it copied again. Test: `SlowSourceTest.MoveThatCopiesAgainIsNotReportedAsBlocked`.
- With `sim timing off`, a compact disk read a whole extent without yielding its thread. That is the probable cause of one failed `fsck`,
  at whose start four servers missed their heartbeats. Each read now yields; no test.

**Result with those fixes** (measured on 32 cores with a load average of 100 to 200): seed 2 passed every check in 1,420 s with only
those of storm-1, and seeds 3, 4 and 5 in 1,098, 1,572 and 1,277 s with both. All four runs preceded the last fix of storm-1, that of the size query.

**Result at 5dd44c1** (measured on 32 cores with a load average of 35 to 210): all three runs passed every check.

| Seed | Seconds | Verified requests | Extents without a readable source, all reported as blocked |
|---|---|---|---|
| 1 | 1,366 | 856,022 | 1 |
| 6 | 908 | 534,474 | 1 |
| 7 | 1,678 | 1,050,685 | 2 |

Seed 3 passed at 431ff54, in 1,026 s with 614,374 requests.

No request failed, but some waited long. In seed 6, eight extents with a readable source had a request of 51 to 699 s, counted from its scheduled time. The other 27 stayed below 2.4 s.
In seed 1, the blocked extent moved off a healthy disk after its repair, probably because of its [backlog of requests](bugs/tenants-5-deep-queue-starves-requests.md).
