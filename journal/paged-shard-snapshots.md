# A starting shard loads one disk at a time

## Problem

The restart of a server with 20 disks of 15,000 extents marked 15 of its healthy disks `offline`. A shard received the entries of
all its disks in one answer, and applied each entry to each disk without yielding. It did that up to three times, once for each
controller, and sent no heartbeat meanwhile.

## Options

| Option | Verdict |
|---|---|
| Yield while the snapshot is applied | Requests, offers and the answers of other controllers would see a disk between two revisions. |
| Pages of one disk's extents | The pages would be of different revisions, and the rules for unlisted and unassigned extents need a disk's whole list. |
| A longer heartbeat timeout | It delays the detection of every real failure. |
| **One whole disk in each answer, with the changes of the loaded disks** | Chosen. Each answer is still applied atomically. A disk that waits serves nothing, as an added disk always has. |

A shard discards an answer if another controller has loaded one of its waiting disks meanwhile, which also ends the threefold work.
The request's revision can be above the view, after a disk's registration, so the request names both. The simulation pages every
shard that has several disks.

A running shard whose view is older than a controller's change log still gets those disks in one answer, because its view
cannot advance without them.

Each change of any volume's record also made every shard visit all of its replicas, to set their quotas. Now only a volume with a
reservation does.

## Results

`bench/map/restart_server.py`, two restarts each, built with `-Oz`, on a machine under a load of 80.

| Figure | Before | After |
|---|---|---|
| False `offline` events | 15, 15 | 0, 0 |
| The server's CPU time, s | 19.6, 18.6 | 12.9, 13.0 |
| Its peak memory, MiB | 623, 609 | 442, 459 |
| Until all extents are verified, s (an upper bound) | 7.6, 7.2 | 5.7, 5.6 |
