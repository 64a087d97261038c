# A restart beside a dead server stopped their extents (open after a power loss)

**Found by** an independent tester (a model) of the fix of [journal-16](journal-16-read-value-disappears.md).

**Symptom.** One server died and a second restarted. Their common extents served nothing and were not repaired until
`disk fail`.

**Cause.** The restarted disk may have been rolled back, and only the dead one could show that no read value is missing.

**Fix.** After each journal commit, and before anything is reported, the server writes the journal's position to a file in
memory. The next process compares the disk with it; see [Continuity](../../docs/design/synchronization.md#continuity). The systemd unit
carries the files over an orderly reboot. A replica uses the proof only where it would otherwise wait, so an ordinary restart
is still verified by its peers.

**Still open** after a power loss or kernel crash of the second server. Its last commit before the loss can hold a write that
only it and the unreachable server have, and that a read has returned. A record that survives must therefore be durable
elsewhere before each such answer. Rejected on paper:

| Option | Flaw |
|---|---|
| The controllers record the position after a peer's failure | An offline server can still serve a client, so a later write can become visible |
| The position is kept in the state directory | A rollback of the whole server restores it too, and a hung system disk would stop all commits |
| A replica promises a peer to store nothing more without telling it | Sound, but a synchronization of every extent at each outage, and write-backs hang if that peer dies |
| Answers of an offline server stop counting | Writes hang if the controllers fail before it is online again |

**Tests.** `continuity_test.cc` and `test_restart_beside_outage.py`, whose power loss is expected to fail. The random
simulation keeps the files across kills. The unit's copy commands have not run in a real reboot.

**Cost.** One `pwrite` to a tmpfs for each commit; not measured. One page of memory for each disk that the machine has served
since its boot.
