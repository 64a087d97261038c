# Reservations and used space

## Problem

Every volume was thin, so one hospital could fill the disks and make all others' writes fail. Disks
fill individually, and writes go on without controllers.

## Where a promise is kept

| Option | Verdict |
|---|---|
| Controllers add up the used space, and tell disks to refuse thin volumes | Needs a controller. The free space can be on other disks than the reserved volume's. |
| Write zeros in advance | Hours for each volume, and drains copy them. A trim returns the space. |
| Any number of reserved bytes, usable anywhere in the volume | Each disk would have to hold the smaller of that number and all its extents, which is nearly the whole volume |
| Each disk holds the unwritten part of its extents of wholly reserved volumes | Chosen |

A shard derives the holds from the volume records that it already receives, so extent entries and the
disk format are unchanged. Controllers count held space as used, and the size of a moving extent as
its reservation. Placement, drains, rebalancing and the advice on capacity then needed no new rule.

## Who may take held space

The first version let all of `SpaceClass::repair` take it, on the guess that the class means repair and
that the space above the clients' limit would absorb the rest. That space is 2.5% of a disk, and the
class also covers the writes and copies that move a growing extent off a full disk. Thin volumes thus
took reserved space without any failure.

Four thin volumes wrote at random to twelve disks of 64 MiB during drains, and two reserved volumes of
85 MiB together were then written whole (measured):

| Who may take held space | Runs with a refused reserved write | Refused writes of 85 |
|---|---|---|
| Every write and copy of the repair class | 5 of 5 | 16 to 44 |
| Only a copy that replaces an unavailable one | 0 of 10 | 0 |

Without that last exception, a disk failure in a cluster that thin volumes have filled would leave
extents at two copies and unwritable, reserved ones included, beside empty space. With it, the failure
costs only future writes, and `reservation_at_risk` says so. A full cluster absorbs the failure of about
3% of its disks before that (calculated from the limits).

## Admission

The first design committed, asked the disks again and rolled back. Clients send a slow request to all
controllers, so one could report success for a reservation that another then withdrew. Now the disks are
asked once, and the commit is conditional on a key that every reservation rewrites. Without that
condition, 6 of the 30 seeds of `ReservationTest` promise the same space twice.

## Used space

| Option | Cost at 12,000 disks and 3.7 million extents |
|---|---|
| Ask one disk of each extent, as `volume show` does | 3.7 million requests |
| Sums by volume in heartbeats | Up to 2 million rows, 15 times a second, or a protocol of differences |
| The sum over all copies, divided by three | Wrong while a disk is offline or an extent moves |
| One request for each shard; the members of an extent agree on which of them counts it | Chosen |

With 1,000 volumes and 600 stand-in servers on 8 cores, `evac volume list` took 83 to 125 ms with a new
measurement and 32 to 42 ms with a cached one (four runs each). The stand-ins send answers of the real
size, but do not compute them.
