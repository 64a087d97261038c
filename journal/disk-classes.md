# Disk classes

## The problem

With three SSD servers beside six hard disk servers, none of 270 new extents had three copies on flash. A write waits for all three
copies, so 8 KiB took 55 ms, against 57 ms on hard disks alone and 2 ms on SSDs alone. The only remedy was a second cluster.

## Options

| Option | Verdict |
|---|---|
| Pools: disjoint sets of disks with their own schedulers | Two of everything, and a repair could never borrow the other kind. |
| Free-form labels with selectors | No user has asked for a third kind, and every count below would need a table. |
| **One more placement constraint, on the kind that the engine already detects** | Chosen. Drains, repairs and rebalancing share one search, so one row covers them. |

The row's position decides the behavior. Below "shared rack", SSDs in two of three racks would lose a copy to a hard disk at every repair, and no
planned move could bring it back. Above "drained disk", a repair would refill a disk that an operator may be pulling. It lies between the two.
The cost is that a repair takes a flagged SSD before a healthy hard disk.

## What else had to become per kind

Each of these was found by reading the code for quantities that assume that any disk can take any extent.

| Quantity | With the fleet's value |
|---|---|
| Shares of models and batches | The one SSD model has under a third of the capacity, so its limit is one copy, which no `ssd` extent can meet. |
| Whether a suspect batch can be avoided | Hard disks would count as the alternative to a suspect SSD batch. |
| Expected racks | A class in two racks would be `degraded` for ever, with restorations that fail in every round. |
| Fill levels | Empty SSDs would attract the volumes without a class. |
| The sample of 256 disks | With 1% SSDs, about one search in 13 would draw none, and then examine every disk. |

Racks and limits follow the kinds of an extent's disks, not its volume's class. A change of class then invalidates no count.

## Finding misplaced extents without a scan

The census keeps two counters for each volume: its extents with a copy on a hard disk, and on an SSD. They do not depend on the class either,
so `set-class` is one commit, and the misplaced count is one lookup. The rebalancer reads entries only of volumes whose count is positive, at most
32,768 in a round. It starts at a random extent. A cursor would have to choose between staying in a volume that cannot move and never passing its first extents.

`wrong_disk_class` is `info`: the data has three copies, and a change of class can take days, during which `status --wait` must still permit restarts.
