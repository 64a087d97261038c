# Wide scatter against copysets

## Problem

Placement gives every extent its own three disks, so a disk has about 1,900 peers. That makes drains
parallel, but almost any three dead disks could share an extent. Copysets restrict extents to few
fixed triples, so that fewer combinations of failures lose data.

## Options

`bench/storm/scatter_model.py`: 4 PB on 12,000 disks, each with 40 MB/s for reading and writing
copies. Placement and flags are **simulated** at random and give the times. The probabilities are
**computed** from them, with assumed failure rates: 2% a year for a healthy disk, one a day for a
flagged one, and 60 s for detection. The model has no racks.

| Peers of a disk | Drain of one disk | Drain of 400 | Loss a year, independent failures | Loss in a storm | Loss if 12 disks die at once |
|---|---|---|---|---|---|
| 2 | 417 min | 833 min | 6.1e-08 | 3.6e-03 | 3.1e-06 |
| 10 | 83 min | 250 min | 1.2e-08 | 1.5e-04 | 1.5e-05 |
| 40 | 21 min | 104 min | 3.3e-09 | 1.0e-05 | 6.1e-05 |
| 200 | 4.2 min | 45 min | 9.3e-10 | 6.8e-07 | 3.1e-04 |
| **1,862 (wide scatter)** | 0.7 min | 29 min | 9.0e-10 | 2.2e-07 | 2.8e-03 |

## Decision

Wide scatter. Copysets win only when several disks die in the same instant, and then lose more data
per event. Whenever failures take time, a short exposure outweighs the number of triples. Below about
200 peers, both drain targets (5 minutes and one hour) are missed.

200 peers is the one serious alternative: it meets both targets, and is nine times less likely to
lose data in a simultaneous failure. It was not built into the controller. A drain must then move
whole copysets of 10 GB to one target, which a nearly full fleet cannot always do. It is the design to
revisit if power failures that kill disks in several racks turn out to matter more than storms.
