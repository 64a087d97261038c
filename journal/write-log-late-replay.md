# A late ring lost its frames to an operation on another extent

A disk that opens without its ring is salvaged, and stays bound so that its next opening can replay the ring. A replay is write-if-newer,
so it would undo a drop, a floor, a reversion or a change of version. The first design therefore ended the binding at any such operation.
On a disk in use that took seconds: with three flash devices 40 s late, the purge of an unrelated volume lost acknowledged writes.

| Option | Result |
|---|---|
| Cancel by frame number, as a drop does while the ring is present | The last number in a missing ring is unknown. A large bound would also cancel later frames unless the numbering skips it, and a checkpoint without bindings forgets the skip. |
| One key-value record per extent, which lists the missing streams | Chosen. It precedes the operation in the journal, and needs no new record type. Stream ids are random, so a record that outlasts its binding cancels nothing. |

If the record is refused because the record space is full or the journal is backlogged, the binding ends as before.

`accept-salvage` also ends the binding, so it is refused while the ring's host is open. Replaying into a store that is already serving
would change blocks under replicas that have reported their contents, so the replay still needs a restart.
