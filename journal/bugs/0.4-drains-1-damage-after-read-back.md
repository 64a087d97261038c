# A drain's target damages a block after its read-back (drains-1, A9)

**Found by** an independent tester (a model) of drains, on real processes.

**Symptom.** A block of the target is overwritten after its early read-back, while the copy still runs. The cutover frees the intact source, and `min_copies` says 3. After the loss of the two other members, the block is gone.

**Cause.** Each block is read back once, and the cutover follows the last of those reads.

**Attempt.** The early read-back was switched off, so that every block is read after the copy, as in release 0.3.

| | With the early read-back | Without |
|---|---|---|
| The tester's script, which damages the block during the copy | Loses it | Passed twice in two runs |
| `MissesDamageAfterThePassOfItsBlock`, which damages it after its own pass (simulated) | Misses it | Misses it |
| MB/s per disk, [measured earlier](../where-a-storm-spends-its-time.md#changes) in single runs | 21.7 | 20.7 |

So the change moves the window and does not close it, for 5% of the drain's rate. It was not kept.

**Why no design closes it.** Whatever the order, some block's last read precedes the freeing of the source. Damage between the two is invisible, and has the same effect as damage just after the freeing: two intact copies until the next scrub.
The early read-back adds up to a minute to those 14 days.

| Other option | Why not |
|---|---|
| Keep the source until a second read-back | A fourth transfer of each block, and the window follows that read instead. |
| Read back after the extent's last write, in case the writes cause the damage | The target goes on writing its other extents, so that holds for none of them. |

**Still open**, with those two expected failures. `evac fsck` after a drain reads every copy again.
