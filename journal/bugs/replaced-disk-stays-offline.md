# A replaced disk stays offline if its server reads another path late

Fixed. No data was lost, but extents kept two copies for the grace period, 10 minutes by default.

## Symptom

Seed 510001572 of commit 48e0c88a ends with `no recovery within timeout=60s: health=1 min_copies=2
moves_active=4 extents_blocked=0`, while clients keep working. All four extents have disk-4 in
`current`, and a transition that a client has opened.

## Cause

The times are those of a run with added log lines, which fails in the same way with six extents.

| Time | Event on server-1, which has three shards |
|---|---|
| 1.3 s | The server stops, and disk-4 at `/dev/disk1` is emptied. |
| 1.9 s | Shards 1 and 2 have started again. Shard 0 gets no answer from a controller. |
| 2.5 s | Shard 1 has formatted a new disk at `/dev/disk1`, and waits until all paths are read. |
| 7.5 s | That wait ends after `kIdentificationTimeout`, 5 s. The path of shard 0 may hold disk-4 under a new device name, so the new disk is registered with `keeps_recorded_disk`. |
| 8.5 s | Shard 0 starts, and then finds disk-3 at its path. No path holds disk-4, but nothing reports that. |

`DiskRegistrar::attach_disk` calls `has_recorded_disk_moved` once for each registration. A cautious
answer is never revised, so disk-4 stays `offline` instead of `failed`. The scheduler then does what
it should for an offline disk: it starts no move during the grace period. The simulation expects the
repair of a destroyed disk at once, and rightly so.

A path that hangs for 5 s has the same effect as a shard without a controller. The test
`MarksAReplacedDiskAsFailedOnceAHungPathHasBeenRead` uses that.

## Wrong guesses

The seed uses the write log, and `moves_active=4` suggested four hung synchronizations. A log line at
each step of a move showed that the controller never planned the stuck ones: `moves_active` also
counts open transitions that nothing works on.

## Options

| Option | Assessment |
|---|---|
| Wait for all paths without a timeout | One hung path would keep a new or renamed disk of that server from serving. |
| Wait without a timeout only for a path without a disk | `add_missing_disks` fails every recorded disk at that path which the request lacks, so the late request would fail a disk that `disk add` has registered there meanwhile. |
| Repeat the registration later | It rewrites the record of a disk that is serving, and must not revive one that has failed since. |
| Report the missing disk by its UUID (chosen) | After a registration with `keeps_recorded_disk`, a task of the shard waits until `may_hold_disk` is false, or the disk is found. It then names the UUID and the record's `shard_instance`. The controller marks the disk as failed only if its record still has that server and instance. |

`failed` promises that no process serves the disk, and synchronizations rely on that. Every registration
changes the instance, so a delayed report cannot fail a disk that `disk add` or another server has registered since.
The cost is one timer a second for each such disk while a path stays unreadable.

## Earlier runs

Seeds 26921, 50586 and 61072 of commit d84918a, about one run in 15,000, did not recover either. They
were not traced, so it is unknown whether they have this cause. The first one also had an emptied
disk.
