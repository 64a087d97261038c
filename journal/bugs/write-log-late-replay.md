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

## Accepting the salvage too early

`accept-salvage` ends the binding too. Before the device had appeared, it silently gave up acknowledged writes. It now needs `--force` while a ring is missing.
The binding ends in the journal before the salvage mark does. A task used to end it 50 ms later, so a crash in between could replay into a disk that counted as intact.

## Replaying without a restart

| Option | Result |
|---|---|
| Replay into the serving store | It would change blocks under replicas that have reported their contents. |
| Reopen only the salvaged disk | A shard has no such path: a disk is registered with its shard's instance. |
| **Reopen the shard's disks, as after a revocation** | Most of them wait for the same ring. The shard waits until the ring has been read, so a hung device causes no loop. |
| Also clear the salvage mark after a complete replay | Wrong. While the ring was missing, a read can have found one version on the whole write set and returned it as final. The replay can add an unacknowledged later one, and only a salvaged disk's versions can be disproved. |

So if all three logs of an extent were late, an operator still has to run `accept-salvage`, which then loses nothing. A disk that is a witness and whose versions
can be disproved would end that, but is a third kind of answer in the synchronization, and was not modelled.
