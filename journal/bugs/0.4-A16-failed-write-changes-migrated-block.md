# A failed write can change a block under the destination of a migration (A16, open)

**Found by** Spin, with `MIGRATES_AFTER_FAILURE=1`.

**Symptom.** A write fails at the source, and the guest migrates. The destination reads the block, and the write then arrives.

**Cause.** A standby raises no generation, so that the source can go on writing.

No option was built; each fails by reasoning.

| Option | Why it fails |
|---|---|
| A barrier before the destination's first read, as an audit proposed | qemu can read when it opens the disk, long before the guest moves. Nothing in NBD marks the move. |
| The source's gateway commits a barrier before it reports a failure | qemu also fails a write by itself, when it has lost that gateway. The write is then still in flight. |
| A barrier before each read of a standby | It is safe. But each read of a guest that has not written since its migration then needs a commit, and waits without controllers. |

Only the last closes the gap, and it ends the promise that reads need no controller. The block is one whose write the guest has seen fail.
