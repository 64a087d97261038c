# The layout of a striped volume

## Problem

A study of 256 MiB lay in one extent, on three disks. Clients, controllers and tools each divided a block number by the
extent size, so any one that missed a new layout would have read or reported the wrong block.

## Mapping

`VolumeLayout` is the only code that interprets the record's width and unit. An unstriped volume is a
width of 1 with a unit of one extent, so there is no second code path.

| Option | Verdict |
|---|---|
| Stripe over all extents of the volume | Growth remaps every block |
| A last group with only the extents that hold a block | Saves at most 15 entries, and makes growth place half a group later |
| Whole groups of a fixed width | Chosen |

A contiguous range of the volume is one contiguous range of indices in each extent, so trims and block
status still need one table for each extent.

## Defaults

The default width is limited by the volume's units, so that no extent starts out unused, and by the
cluster's disks, because further extents on one disk add only seeks. Both limits are reasoned, not
measured. They are permanent: a volume of 4 MiB that grows to 4 TiB keeps a width of 4.

## Placement

A hard rule of distinct disks would give a small disk as many copies as a large one whenever the cluster
has fewer than 48. Each disk and server instead has a share of the group by capacity, rounded up, and the
excess over it comes first in the cost. Moves ignore groups: at 12,000 disks a random target holds another
extent of the group with a probability of 0.4% (calculated), and at 120 disks with 39%.

## Older clients

Version 0.1.2 speaks wire format 1, which omits the fields of the stripes, so it would read a striped
volume as contiguous. No new check was needed: stripes exist only after the switch to format 2, and from
then on controllers and shards refuse format 1. `test_striping.py` shows it with that release's gateway.

## The time to create a large map

Creating 3.7 million extents once took 472 s on a saturated machine. Measured again with
`bench/map/run.py`, one run each:

| Machine | Extents | Time | For each extent |
|---|---|---|---|
| 32 cores at load average 42, etcd on tmpfs, unstriped | 559,000 | 31.5 s | 56 µs |
| 8 cores without other work, striped | 3,728,000 | 131 s | 35 µs |

The benchmark creates 1,000 volumes one after another, and each takes four commits in sequence. In a
profile of the first run, placement was 43% of the main thread's samples, or about 13 µs for each extent;
the rest was heartbeats and applying the pages. Nothing grows faster than the map: in the full map,
`evac volume create --size 4TiB` takes 0.22 s. The code was left as it is.
