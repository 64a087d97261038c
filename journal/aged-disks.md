# Mixed request sizes on aged disks

## Problem

Twenty servers with two `nearline` disks of 1 GiB, 71% full, got bursts of unaligned requests of 4 KiB to 1 MiB with trims. A drain of four disks ran at 1.3 MB/s, took the write p99
from 1.1 to 3.9 s, and stalled a request for 7 s. With `hdd` disks, a rack's loss stalled requests for 5 and 8 s. `mixed-sizes` missed that, because it fills without
a disk model and aligns its requests. The scenarios `aged-disks` and `rack-loss` of `bench/storm` do neither.

The **simulated** figures are from the production servers, controllers and clients in virtual time, one seed each: ten servers with two `nearline` disks, 27.5 requests a second per disk in every other
second and a third of that in between, and Zipf 0.8. Sizes are log-uniform (a mean of 190 KiB) unless stated. Pairs are the read / write p99 in ms.

## Small rings and spill areas

A disk of 1 GiB has a ring of 120 frames, of which one disk gets 40, and 300 spill slots, of which it may use half without copies. The fill takes those.

| Release 0.4, 700 MiB a disk, simulated | Before the drain | In it | MB/s | Longest request (s) |
|---|---|---|---|---|
| Mean size 64 KiB, disks of 1 GiB | 91 / 775 | 142 / 1,830 | 2.1 | 3.1 |
| The same on disks of 16 GB | 83 / 122 | 95 / 162 | 6.3 | 0.2 |
| Mean size 190 KiB, disks of 1 GiB | 302 / 12,774 | 424 / 28,859 | 1.0 | 30 |
| The same on disks of 16 GB | 156 / 150 | 252 / 253 | 3.7 | 0.8 |

So the stalls of seconds come from the small disks. Writers wait for the limit of frames, a round has only a dozen blocks for its flush and commit, and it takes a seek for each. The number of commits doubles.

## What remained on large disks

The first guess for the ratio of 1.6 was the copies' minimum share, which large requests trigger by making volumes busy. Removing that share changed nothing (256 / 207 instead of 257 / 205).
A run without any drain then showed the cause: its read p99 rose from 165 to 247 ms in the same time. **The disks were ageing.**

A rewritten block took the first free slot of its zone. Single blocks leave single holes, so a write of 1 MiB was cut into a dozen pieces, each with a seek
for its destaging and for every later read. A run of blocks now takes the first hole that holds it, or else the longest, and continues there.

| Disks of 32 GiB without a drain, simulated | Blocks per destaging request | Destaging, % of the disk | Client reads, % | p99 in seconds 10 to 50; 50 to 85 |
|---|---|---|---|---|
| First free slot | 1.6 | 35 | 38 | 165 / 153; 247 / 184 |
| **First hole that fits** | 2.8 | 22 | 36 | 124 / 146; 150 / 150 |
| Smallest hole that fits | 2.8 | 22 | 36 | 129 / 149; 146 / 149 |
| Each offset has a fixed length: first free slot | 1.6 | 35 | 35 | 184 / 154; 220 / 165 |
| The same with the smallest hole that fits | 2.7 | 21 | 28 | 75 / 133; 72 / 137 |

The smallest hole gains nothing over the first, and needs a scan of the whole zone for every single block.

After the loss of one of five racks in a drain, the longest request fell from 4.5 to 1.1 s with this change and the [early commit of joins](latency-ratio.md) (simulated). Without the drain it is 1.0 s: the remaining disks
cannot serve the bursts, whatever the copies do.

## Real processes

    bench/storm/run.py --scenarios aged-disks rack-loss --disk-count 40 --disks-per-server 2 --full-disk-gib 0.75|6 --repeats 3 --sample-verification --other-binary RELEASE_0.4

**Measured** alternately with release 0.4, with every read verified, on eight cores of a host that other work saturated. The mean request has 64 KiB. In the runs marked †, other clusters on the host stalled for about 3 s too.

| Disks | Build | MB/s per healthy disk | p99 before | p99 in the drain | Longest request (s) |
|---|---|---|---|---|---|
| 1.06 GiB | 0.4 | 2.9; 2.6; 3.1 | 160 / 788; 146 / 679; 193 / 846 | 159 / 727; 175 / 837; 156 / 802 | 1.3; 1.3; 1.5 |
| | New | 6.1; 5.9; 5.3 | 65 / 398; 62 / 343; 64 / 420 | 80 / 624; 76 / 557; 76 / 497 | 1.0; 0.9; 0.7 |
| 8.5 GiB | 0.4 | 6.5; 5.3; 5.8† | 102 / 121; 88 / 120; 97 / 127 | 107 / 132; 110 / 132; 2,242 / 2,471† | 0.6; 0.5; 3.4† |
| | New | 9.1; 8.8; 9.1 | 51 / 127; 52 / 119; 47 / 118 | 58 / 131; 56 / 129; 55 / 128 | 0.2; 0.3; 0.3 |
| 1.06 GiB `hdd`, and a rack's loss | 0.4 | 6.6; 6.6; 5.6† | 64 / 132; 59 / 169; 2,889 / 3,028† | 78 / 313; 75 / 361; 108 / 683 | 0.5; 0.5; 1.1† |
| | New | 8.2; 8.7; 7.9 | 34 / 124; 37 / 126; 34 / 123 | 48 / 220; 48 / 233; 47 / 234 | 0.3; 0.3; 0.3 |

The write p99 of the small disks is thus three to seven times that of the larger ones. **The stalls of 5 to 8 s did not repeat on real processes.** The first report names neither its rate nor its sizes, and only
the simulation with larger requests had such stalls. The `rack-loss` runs end with their drain, 5 to 11 s after the loss.

## What stands in the way

- On disks of 1 GiB the write ratio was 1.57, 1.62 and 1.18, although every p99 is lower than that of release 0.4. Their rings and spill areas are unchanged.
- On the larger disks, destaging takes 16% of the time and the log 19%, against 21% for the copies' transfers. The spill area fills during such a drain, whatever the disk's size: a tenth of the data moves, while clients write a quarter as much.
  Spilling only short runs would make it last twice as long, for about 7% of the rate (estimated, not built).
- Writes that overlap at random offsets still cut runs, and a zone with 6% of free slots rarely joins its holes again. Such a volume ages more slowly, but probably as far as before (reasoned).
  Destaging into the block's own slot would end that. It was not built, because a torn write would then damage the previous version, and only the ring could restore the block.
