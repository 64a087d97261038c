# Tracking and starting the processes of a local cluster

## Problem

`cluster ps`, `start` and `down` must know which processes run, with no supervisor: tests kill,
pause and restart them directly, and copy or delete their data directories. `down` sends SIGKILL,
so a wrong answer kills an unrelated process.

## Options

| Option | Result |
|---|---|
| Pid file | Rejected on paper: wrong after pid reuse or a reboot, and a zombie looks alive. |
| Pid file with start time and boot id | Rejected on paper: a copy of the directory still names the original's processes. |
| POSIX record lock, pid from `F_GETLK` | Chosen. The kernel drops the lock at exit, it survives the `exec` of etcd, and children and copies do not hold it. |

The lock is still held while the kernel tears a killed process down, so `kill -9` followed at once
by `cluster start` could report "already running". A process with a pending SIGKILL or SIGTERM is
therefore awaited through a pidfd first.

## Readiness

The first plan was to wait until the map lists every disk as online. After a restart the map still
holds the records of the earlier processes, so that proves nothing, and a removed disk never
appears. Asking a shard about a disk id does not separate "still starting" from "has no such disk"
either. Shards now answer `probe_shard` once they have registered and loaded the map.

## Figures

Measured once each, on a shared 32-core machine with a load average near 60.

| Command | Time |
|---|---|
| `cluster up`, new, 6 servers | 0.58 s |
| `cluster up`, existing, 6 servers | 0.66 s |
| `cluster up`, new, 60 servers, on tmpfs | 2.3 s |
| `cluster down`, 60 servers | 0.09 s |
