# Where a storm spends its time

## Problem

The [drain with the write log](storm-with-the-write-log.md) reached 15 MB/s per healthy disk, against 20 in the simulation of its scheduler and a target of 18.
Nothing showed which of the start, the disks and the tail lost the difference. Each hard disk now charges all its time to an activity or a cause of idleness
(`src/disk/engine/time_account.h`), and `bench/storm` sums that up.

## The table

All figures are measured on a virtual machine with 32 AMD EPYC cores, which ran two clusters of 120 `nearline` disks at a time. A third run at full size gave no result in 700 s, while the host withheld processors. Four disks drain at the reference load.
The **limit** is the time of three sequential transfers of each block (the source's read, the write and the read-back), at 141 MB/s of payload,
in all the time that client requests, the log and destaging leave.

| | Before: 40 GiB a disk in 256 MiB extents | After: 176 GiB in 1 GiB extents, two runs | The same with flash |
|---|---|---|---|
| MB/s per healthy disk | 14.9 | 16.6; 17.2 | 18.4; 19.2 |
| Elapsed / limit (s) | 99 / 51 | 392 / 230; 379 / 227 | 354 / 211; 340 / 209 |
| Sources' reads: half of the disks, 90%, the last (s) | 72, 83, 89 | 346, 364, 379; 335, 354, 367 | 312, 333, 343; 298, 318, 332 |
| Writes | 76, 84, 89 | 352, 369, 379; 342, 356, 367 | 319, 338, 343; 306, 326, 332 |
| Read-backs | 86, 92, 99 | 377, 384, 392; 364, 372, 380 | 342, 347, 354; 328, 335, 340 |
| Until 90% had finished, % of the disks' time: reads of copies | 12.0 | 12.6; 12.9 | 13.9; 14.3 |
| Their writes | 11.7 | 12.4; 12.7 | 13.9; 14.2 |
| Read-backs | 11.5 | 12.4; 12.6 | 13.8; 14.1 |
| Client reads | 27.9 | 29.6; 28.9 | 30.2; 29.5 |
| Seeks back to a copy | 14.7 | 16.7; 16.5 | 17.3; 17.2 |
| Seeks between copies | 4.1 | 2.8; 2.9 | 3.1; 3.2 |
| Log | 5.2 | 5.2; 5.2 | 0 |
| Destaging, flushes and commits | 5.4 | 5.0; 5.0 | 4.1; 4.2 |
| Scrubbing | 0.7 | 0.2; 0.3 | 0.2; 0.2 |
| Idle: waiting for a peer | 4.5 | 1.2; 1.2 | 1.5; 1.2 |
| For the processor | 1.2 | 1.4; 1.3 | 1.6; 1.5 |
| Without copies | 1.0 | 0.3; 0.4 | 0.3; 0.5 |
| Read / write p99 before (ms) | 27 / 42 | 27 / 45; 27 / 45 | 27 / 3.1; 27 / 3.1 |
| In the storm | 34 / 52 | 36 / 49; 34 / 48 | 35 / 16; 34 / 13 |

The columns differ in size and in the benchmark's image too, so their difference is not the gain of the changes. Afterwards, the last tenth of the disks are those that received 9% to 17% more data than the mean.
Their log time and client load are the mean, and the tail from 90% to the last is 2% of the drain.

Before, the last tenth of the disks had hosted the write log for 13.5 s, against a mean of 5.2 s, and had received 16% more data than the mean.
At 0.4 of the load, disks waited for peers for 12% of the time. Transfers took 32% of a disk in the first 10 s and 40% in the last ones: until its first extent is complete,
a target has no read-back, which is the only work that needs no peer.

## Faults of the benchmark

- **The drains were half as long as intended.** The fill kept 1.3 GB in flight to four disks, and the flagged disks ended with half of their data. With 80 MiB in flight they keep all of it,
  and the fill now fails if an extent leaves one. The replacement of slow members by clients is the likely path; that was not traced.
- **The aged blocks were in the spill area.** The fill rewrites far faster than a disk could seek, so destaging spilled it, and the drain began before the blocks returned. The fill now runs
  without a disk model, and rewrites take free slots of their zones, as under an ordinary load and as in the images of release 0.3. This is a gain of the benchmark and not of the product.
  On 30 disks with flash, sources no longer read 4% more than targets wrote, and seeks between copies fell from 4.9% to 4.1% of the time. A storm that directly follows an overload still pays that.

## Changes

Single runs in MB/s per healthy disk to the last cutover. Those marked † ran as concurrent pairs on a host that other work saturated.

| Change | Without | With | Conditions |
|---|---|---|---|
| A log host leaves after 5 s instead of 15 (now 4 s, and only beside planned copies), and a copy changes its source for a smaller gain | 14.9 | 16.0 | As in the table. The last disks then had the mean log time. |
| Read-back during the copy | 20.7 | 21.7 | † 60 disks, load 0.4, 512 MiB extents. Waiting for peers fell from 7.8% to 4.8%. |
| Targets are compared in eighths of an extent instead of whole ones | 350 s | 340 s | Only in the model below |
| A large copy begins with 1 MiB, so that its target can log writes sooner | 3.2 | 1.3 | The write p99 of the first 10 s over its limit, with flash on 30 disks. Two runs on a saturated host, which also differ in the other changes. |

A fluid model chose among the policies: 116 disks whose speeds differ by 5%, 640 extents, fair sharing, rotating log hosts and 1.5 s for a change of the source. Its ideal is 314 s, and these are means of eight seeds.

| Policy | Seconds |
|---|---|
| The former one | 370 |
| With read-back during the copy and short log tenures | 351 |
| And the finer choice of targets | 346 |
| And the finer change of sources (chosen) | 340 |
| The same with tenures of 15 s | 349 |
| The same, but a source changes for any gain of a quarter extent, even if the other is then the busier one | 368 |

The early read-back records the version that it has verified, and the final one reads every record that has another. It thus verifies all that a single read-back would, although up to a minute earlier.
A repair does not use it, because the missing copy is more urgent than the cutover.

## What failed

| Trial, against 14.9 to 15.0 MB/s | Result |
|---|---|
| Six moves a disk and a read-back that always yields, on top of the first change | 15.0 instead of 16.0. Sources finish early, and their reads are the only work that can move to another disk. Ten moves gave 15.3. |
| The same with four buffers of 15 MiB in each direction instead of two | 16.0, for twice the memory. The early read-back fills the same idle time with none. |
| Batches of 30 MiB and three moves a disk | 16.3 against 16.0, for twice the memory and batches that an older source refuses |
| A read wait of 1.3 times the present one | Seeks back fell from 14.7% to 13.0%, and the read p99 rose from 34.4 to 35.8 ms. |
| A copy window of at least 512 KiB | No change on 30 disks: on one machine, transfers were 1% of a move's time. |
| The first early read-back made a change of the source wait for its pass | A pass has the lowest priority, so moves stalled for 12 s each, and the gain was lost. |

## What stands in the way

The drain takes 1.6 to 1.7 times the limit, and disks are idle for 3% of it. Each client read that interrupts a copy costs a second seek, 17% of a disk, and a longer wait for it raises a p99 that is already above its limit.
Transfers get 39% of a disk, or 44% with flash, where the targets need about 41% and 45%.

Client reads took 29% to 30% of a disk, against 26.6% on 30 disks, where the same load with flash drained 20.2 MB/s (one run of 59 s). A guess is that two clusters on one machine cancel tied reads late. A run of one cluster alone
would show that, and whether the write p99 of 13 to 16 ms with flash comes from the processors or from the tables of 1 GiB extents: it was 4.6 ms on emulated drives with 64 MiB extents.
The small first batch did not fix the first 10 s at full size, where the write p99 with flash is still four times its limit.

The comparison with Ceph has only evacstore's side. Two Ceph clusters, one with `bluestore_prefer_deferred_size_hdd` at 128 KiB, were started beside it, and both failed with `EAGAIN` while they created their OSDs.
On a saturated host (load average 100 and more), evacstore drained those drives at 8.1 MB/s instead of 17.6.

## Beside Ceph

Two Ceph clusters at once failed with `EAGAIN`, because one takes 58,368 of the 65,536 requests of `fs.aio-max-nr`. One at a time, [evacstore copied](../docs/reference/performance.md#emulated-drives)
2.05 and 1.88 times as fast as Ceph with its defaults. Three earlier runs of that Ceph gave 8.7 to 10.5 MB/s, at a p99 of 203 to 243 / 395 to 449 ms. Deferring its writes made it slower.
