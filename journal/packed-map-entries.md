# Packed map entries, and a load that outlasts compaction

## Problem

Release 0.3 refused volumes above 16,777,216 extents, which is 18 PB. A controller needed 7.3 GiB at that limit, and would have
needed 39 GiB for 100 PB. An `ExtentEntry` takes about 300 bytes, mostly empty vectors, although an entry that has never moved
has 16 bytes of information. The index of each disk added three 16-byte ids in half-empty hash tables.

A controller also loaded the map at one revision, which etcd compacts after one to two minutes. By extrapolation, it would
never have finished a map of 27 to 55 million extents.

## Options

| Option | Bytes per extent | Verdict |
|---|---|---|
| Decoded entries (0.3) | 390 to 400, measured | |
| 16 bytes for each entry, and a side table of decoded ones for the others | 30 in a prototype without the side table | A moved entry keeps its joins and member changes for ever, so after a storm a quarter of the map would be in the side table. |
| Keep the stored bytes of each page | Not built | Every read would decode, also of the common entry. |
| **8 bytes for a plain entry, and the stored encoding of any other** | 33, measured at 93 million | Chosen. A new field of `ExtentEntry` needs no change here: an entry is plain if it equals one made of its epoch and disks. |
| Create entries at their first write | Not built | It puts etcd on the write path, and helps only thin volumes. |

The index of a disk holds 32-bit extent numbers in a hash set. A sorted vector would save about 5 bytes per extent, but a
cluster of one-block extents has a million on each disk, and would move megabytes in each cutover.

The views of the connection threads and the census each had a hash table of all pages. Views now have one array for each
volume, and the census receives the former pages with each change.

`find_entry` used to return a pointer. One option kept that signature, with a cache of decoded entries that each revision clears.
A scan during an outage of etcd would have filled that cache with the whole map. It returns a value now, whose `operator->` is
`lifetimebound`; the compiler then found every reference that would have dangled.

## Results

Measured with `-Oz` on a machine under a load of 80 to 130, so only memory and CPU time count.

| Figure | Before | After |
|---|---|---|
| `MapState` alone, 4 million extents, MiB | 1,527 | 209 |
| The same, 93 million extents on 24,000 disks | 36,000, extrapolated | 2,991 |
| A real controller with 3.7 million extents on 2,400 disks: peak MiB | 1,780 | 283 |
| Its CPU time until it has loaded the map, s | 9.7 to 11.0 | 5.5 to 6.4 |

## The load

After 2 s, a load starts a watch at its first revision, and reads each further page at the watch's latest revision. At the end it
visits every key that has changed meanwhile, first as deleted and then with its last value. Without the deletions, two volumes
that have swapped their names would have been in the state at once, and the second visit would have erased the other's name.

A longer retention in etcd only moves the limit, and multiplies the size of its database in a storm.

A real controller with 18.6 million extents on 24,000 disks held 1,350 MiB, and was elected 90 s after its start, under a load of 90.
Its profile was flat but for the disks' indexes, at 17%. That run ended when the machine ran out of memory, so no map of 100 PB has been in etcd.
