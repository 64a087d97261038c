# What the fixes of release 0.4's losses cost

The [fixes of an earlier release](cost-of-the-fixes.md) had halved the drain rate, so these were timed at once.

    bench/storm/run.py --scenarios nearline --disk-gib 24 --baseline-seconds 10 --sample-verification

It drains 4 of 120 disks under the reference load. Release 0.4 (5fb9a57c) and the fixed source (836a9494) ran alternately, on an otherwise idle virtual machine with 32 AMD EPYC cores.
The fixed source has the disk incarnations, the per-page transactions, and the changes of the write log and of the journal's records. All figures are measured.

| Pair | MB/s per healthy disk: 0.4; fixed | Read / write p99 in the storm (ms): 0.4; fixed | Seconds that the cores waited for their host: 0.4; fixed |
|---|---|---|---|
| 1 | 13.79; 13.51 | 30.7 / 51.3; 31.1 / 49.8 | 11; 69 |
| 2 | 12.32; 12.82 | 37.7 / 57.5; 33.7 / 52.8 | 761; 656 |
| 3 | 12.91; 13.97 | 31.0 / 50.1; 30.2 / 50.1 | 381; 3 |

The ranges overlap, so the fixes have no measurable cost here. The rate follows the host's contention more than the source. A drain of about 66 s has a larger share of start and tail than the
[six-minute storm](../docs/reference/performance.md#storm), so its rate is not comparable with that one.

Not measured: flash logs, separate machines, and the renewals' load on etcd at 12,000 disks. The [record of the write order](bugs/0.4-core-1-abandoned-shared-write.md) has the
write latency of shared volumes.

## After the changes for separate machines

The same storm, **measured** in three alternating runs at a735c0e8: 13.9 MB/s (13.2 to 14.0), against 13.2 (12.8 to 13.6) for 5fb9a57c.
The read ratio is 1.15 to 1.16 against 1.07 to 1.15, and the write ratio 1.14 to 1.26 against 1.07 to 1.15, with a write p99 in the drain of 49 to 50 ms against 48 to 51.
At f942f99b, after the fixes of space, moves, ownership and access, it was 14.6 (13.9 to 14.7) against 14.1 (13.2 to 14.1). The write p99 in the drain was 48 to 50 ms against 49 to 52.

At 7e70d6ae, which is release 0.4.1, it was 14.3 (13.2 to 14.3) against 13.3 (11.8 to 14.0), and the write p99 47 to 50 ms against 50 to 52.
