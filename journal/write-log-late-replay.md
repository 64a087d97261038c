# A late ring lost its frames to an operation on another extent

A disk that opens without its ring is salvaged, and stays bound so that its next opening can replay the ring. A replay is write-if-newer,
so it would undo a drop, a floor, a reversion or a change of version. The first design therefore ended the binding at any such operation.
On a disk in use that took seconds: with three flash devices 40 s late, the purge of an unrelated volume lost acknowledged writes.

| Option | Result |
|---|---|
| One key-value record per extent, which lists the missing streams | The first fix. A full record space or a backlogged journal refused the record, and the binding then ended as before. |
| The same, exempt from those limits | Nothing would bound the checkpoint. |
| Let the operation wait for the record | A drop is synchronous, and the record space can stay full. |
| **Cancel by frame number, as a drop does while the ring is present** | The last number in a missing ring is unknown, so the bound is the maximum. It was first rejected because it would also cancel later frames. But a disk logs nothing while a ring is missing, so one rule suffices: cancellations end with the last binding. |

The cancellation of a drop is part of its record. Each extent of a disk that logs reserves 32 bytes of the index for its cancellation, so none is ever refused.

`accept-salvage` also ends the binding, so it is refused while the ring's host is open. Replaying into a store that is already serving
would change blocks under replicas that have reported their contents, so the replay still needs a restart.
