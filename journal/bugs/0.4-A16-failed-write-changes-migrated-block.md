# A failed write could change a block under the destination of a migration (A16)

**Found by** Spin.

**Symptom.** A write fails at the source, and the guest migrates. The destination reads the block, and the write then arrives.

**Cause.** A standby raises no generation, so that the source can go on writing.

**Fix.** [The source's `FLUSH` fences its failed writes](../../docs/design/takeover.md#live-migration), and a standby doubts a read whose response has a later generation than its record.

The other options were rejected by reasoning.

| Option | Why it fails |
|---|---|
| A barrier before the destination's first read, as an audit proposed | qemu can read when it opens the disk, long before the guest moves. |
| The source's gateway commits a barrier before it reports a failure | qemu also fails a write by itself, when it has lost that gateway. The write is then still in flight. |
| A barrier before each read of a standby | Each read of a guest that has not written since its migration would need a controller. A gateway that qemu has left would also repeat the write under the new generation, unless the barrier disconnected every source. |
| The `FLUSH` waits for the sweep | It needs no rule for the standby, but blocks a guest's flushes for as long as any extent is degraded. |

**Wrong guess.** The first analysis gave up, because nothing in NBD seemed to mark the move. But qemu flushes after it has stopped the guest, also if its last write has failed, and cancels the migration if that flush fails.
A qemu that has lost its gateway must reconnect for that flush, which fences the writes of its former connection.

**Tests.** `FailedWriteMigrationTest`, and `test_migration_after_a_failed_write_needs_a_barrier` with qemu 7.2. `spec/ownership.pml` has a counterexample for each of the three rules.
The random simulation flushes the source of each migration, and its monitor no longer excuses such a change.

**Cost.** After a failed write that is not repeated, a `FLUSH` needs a controller. Beside a standby, a `FLUSH` after a reconnection or barrier waits until two members of each extent know the generation.
At first only that `FLUSH` asked a controller for this. An independent tester (a model) stopped the controllers in between, beside a killed destination, and it hung (tfix-5). The session now asks at once.
Other flushes send nothing. A qemu with `cache.no-flush` is not protected.
