# The advised `disk fail` gave up last copies without a warning

**Found by** an independent tester (a model) of site failures, on real processes.

**Symptom.** After a power loss, three of six servers stayed down with intact disks. `evac status` printed one `evac disk fail` command
after another. Each succeeded silently, reads that had waited got `EIO`, and the status then advised `accept-loss`. Six absent
servers of 600 share about two extents (computed), so a large site meets this after an ordinary power cut.

**Cause.** The command checked only that the named disk was not in service, and the advice considered one disk at a time.

**Fix.** `check_safe_to_fail` examines the extents of all named disks, and refuses with the consequences and the volumes unless `--force` is
given. It asks for a running member in every copy set, because the target of an unfinished move lacks the older blocks. While `min_copies`
is 0, the status advises only to start the servers or move the disks.

The command now also waits for the controller's first heartbeats. A controller that had just started took every disk for absent, and would
mark a working one as failed.

| Option | Verdict |
|---|---|
| Warn after the change | The waiting requests have failed by then. |
| Refuse only for the last of an extent's three disks | The first two commands pass, and the repair can then trust a single copy although a second one is only powered off. |
| Ask for confirmation on the terminal | Scripts need a flag anyway. |

**Tests.** tests/integration/test_disk_fail.py.

**Cost.** Two destroyed servers that share an extent must be named in one command.
