# One format at a time

Release 0.3 ran beside 0.1 and 0.2. That took about 120 version gates in 63 files, three wire formats, and a second takeover
protocol that was known to give wrong answers. Each redesign for 0.4 would have had three modes.

## Options

| Option | Outcome |
|---|---|
| Keep every gate, and add a fourth format | Rejected on paper: the new read and ownership rules are unsafe while one process follows the old ones |
| Keep one gate, for a rolling upgrade from 0.3 | Rejected on paper: both ownership protocols and both journal writers would stay, and 0.1 and 0.2 would need two upgrades |
| An offline migration program | Rejected on paper: it must run on every server, so an absent disk needs a second path anyway |
| Restart everything, hold the cluster until `upgrade finish`, and migrate each disk when it is opened | Chosen. An absent disk takes the same path as any other. It costs one pause of all I/O. |

Deleting the gates removed 610 lines of `src/` and added 159, not counting the disk engine. It removed 446 lines of tests that need a
running cluster of an earlier format.

## The pending state

A separate small controller for this state would have needed its own status, web page, key exchange and revocations. The ordinary
controller runs instead. `MapCache` refuses every commit, so no leader is elected, and a list of permitted methods keeps heartbeats
and clients out.

The map's migration is one transaction, because old records are converted where they are decoded. Rewriting them all would need a resumable
job, and the copies on disks and in backups would still need the conversion.

`finish` first seemed to need a restart of each controller, so that a long pending state would not use up the grace period. That was a wrong guess.
The restart had a bug and never ran, and `UpgradeTest.GracePeriodOfAnAbsentServerStartsAtFinish` passes without it, so it was deleted.

## Refusals must be transient

An attachment of 0.3 keeps running until its reload. It fails its requests at `permission_denied`, which 0.3 sent to old programs,
but waits at a frame of an unknown version. Servers therefore greet in version 4 only, although an error frame in the old format could
have had a better message.

## What the tests found

- Field tags are declaration indices, so deleting a field of a stored record shifts all later ones. `Reserved<T>`, `ReservedTag` and tests with
  the bytes of 0.3 came before any deletion.
- One gate, `if (stripe_width > 1) return check_upgraded(...)`, was also the function's early return. Deleting the line unstriped every
  new volume, which five tests noticed.
- The first test of an absent server hung. A cluster image has no continuity records, so it is a cluster after a power loss, and two restarted
  replicas wait for the third. A real upgrade keeps those records in tmpfs, so the disk migration has to keep them valid.
  `test_upgrade.py` checks that with the running 0.3.
- With `EVAC_PREVIOUS_BINARY` set to releases 0.1 and 0.2, both started again after the pending state, in one run each. qemu wrote through the
  upgrade from 0.2. From 0.1 it got `EIO`, because the options that 0.1 prints have no `reconnect-delay`.

## Crashed images

`make_cluster_image.py` drives each released program into the same state. One replica holds three unacknowledged writes of a former writer, and
is stopped, so that the next writer's takeover cannot complete. With 200 ms of latency on every disk, a drain starts, a write is acknowledged
during a move, and all processes are killed. The images take 77 to 104 KB.
