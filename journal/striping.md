# The unit and width of stripes

## Problem

A study of 256 MiB in one extent has three disks. Even with ranges and read-ahead it takes 1.4 s to read
and 8 s to write, and a database in it gets 250 reads a second. `volume-layout.md` has the mapping.

## Measurements

`bench/scans/run.py --stripe-width W --stripe-unit U` on 120 `hdd` disks under 27.5 operations a second
each, three runs, on two 8-core virtual machines. Times are seconds for one study. Ranges did not use armed
slots yet (`ranges-and-read-ahead.md`), which later took a quarter off the writes at a width of 16.

| Width x unit | Read, 1 MiB x 4 | Read, 128 KiB x 1 | Read after a random rewrite | Write, 1 MiB x 16 | 8 KiB reads / writes a second |
|---|---|---|---|---|---|
| 1 | 1.37-1.44 | 1.40-1.55 | 41-43 | 7.8-8.2 | 220-253 / 42-45 |
| 4 x 1 MiB | 0.52-0.66 | 1.65-1.75 | 6.8-7.6 | 2.07-2.17 | 333-361 / 204-214 |
| 8 x 1 MiB | 0.45-0.49 | 1.51-1.58 | 2.3-3.9 | 1.31-1.44 | 754-844 / 355-387 |
| **16 x 1 MiB** | 0.45-0.54 | 1.30-1.50 | 1.03-1.17 | 1.15-1.18 | 1,464-1,977 / 579-590 |
| 32 x 1 MiB | 0.39-0.49 | 1.36-1.53 | 0.66-0.74 | 1.40-1.45 | 2,676-2,740 / 768-800 |
| 16 x 256 KiB | 0.47-0.71 | 1.63-1.75 | 1.43-1.53 | 2.14-2.22 | 1,971-1,990 / 574-587 |
| 16 x 2 MiB | 0.40-0.60 | 1.14-1.32 | 1.11-1.87 | 1.24-1.43 | 1,926-2,086 / 569-577 |
| 16 x 4 MiB | 0.53-0.68 | 1.48-1.79 | 1.39-1.84 | 1.79-2.05 | 1,938-2,097 / 599-622 |

Sequential reads hardly depend on the layout above a width of 4: read-ahead hides it. Writes and seeks decide.

## What else the layout changes

These are calculated, for extents of 1 GiB.

| | Width 1 | 8 | 16 | 32 |
|---|---|---|---|---|
| Disks of a study | 3 | 24 | 48 | 96 |
| Prefetches of a study, each with at least one seek | 64 | 64 | 128 | 256 |
| Seeks on each disk for a study whose blocks are scattered | 1,365 | 171 | 85 | 43 |
| Studies that one lost extent damages; the loss in each | 4 or 5; up to all | 32; 1/8 | 64; 1/16 | 128; 1/32 |
| Map entries of the smallest volume that holds a study | 1 | 8 | 16 | 32 |

- **Unit and seeks.** A prefetch continues into the extent's next stripes, which are adjacent on the disk, so
  the unit does not change a read's seeks. A write pays one on each replica for each unit, up to 1 MiB: 768
  for a study, and 3,072 at 256 KiB. Above 1 MiB, a writer at depth 16 uses fewer than 16 extents.
- **Thin space** does not change. Disks allocate single blocks, and an unused extent is only a map entry.
- **Drain rate.** A full extent is the same to a copy whatever its layout. A volume's last group is partly
  filled in every extent, so it moves as up to 16 small copies and not one. The benchmark's storm, whose
  volumes are striped, drains at the rate in `docs/design/large-requests.md`; no unstriped run was made beside it.
- **Loss.** The bytes that a lost extent takes are the same, but they damage 16 times as many studies.

## Choice

16 x 1 MiB is the narrowest layout that meets the targets for a rewritten study and for 8 KiB requests, and
it writes fastest. A width of 32 reads a volume whose every block was rewritten in 1.13 to 1.15 s, where 16
misses 1.5 s. It lost because it doubles the studies that a loss damages and misses the target for writes,
also with armed slots (1.33 to 1.37 s). The probable cause is that each extent then gets only eight writes,
and the first three or four wait for the commits that arm its slots.
