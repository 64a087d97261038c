# An abandoned write to a shared volume replaced a later one (core-1, followup-9, connectors-1, connectors-15)

**Found by** three independent testers (models), from reading the code. Random loads had missed it.

**Symptom.** A client left a gateway that was paused, cut off, waiting for an outage or held by `volume limit`, and wrote the same blocks through another one.
The first gateway then executed the old requests, which replaced acknowledged data. A large trim followed by `DISC` did so without any fault.

**Cause.** The gateway proved the socket open before a write started, but reserved its version at any later time. The only check after the reservation looked for a FIN,
which can wait behind unread data or be lost, and it let everything before a `DISC` pass. Two earlier fixes had each closed one of these waits.

**Fix.** [Reserve the versions of all parts, prove the connection open once, then send](../../docs/design/shared-volumes.md#abandoned-requests). Only TCP's acknowledgement is a proof.
Shared volumes no longer use `IdlePeerCheck` or the waits of `WriteOrder`, which also ends the loss of a FIN as a risk for them.

| Option | Result |
|---|---|
| One proof for each part | Passes the loss scripts, but only a reply renews the six bytes that proofs use. A trim of 64 extents took 8 s and one of 80 over 30 s, and a lost FIN still erased 16 blocks. |
| A proof only if the write has waited | Not built: a paused process cannot bound the time between its check and its reservation. |
| Batches through `WriteMerger` | Rejected by reasoning: holding its slots can deadlock, and a merge after the reservation can lose a write. |
| Admit a `NO_HOLE` zeroing as a whole | 64 MiB at a limit of 16 MiB/s took 0.1 s instead of 3.8 s. |
| Admit its parts one by one, after the proof | A tester of this fix showed that one floor then overtakes six such zeroings, whose repetitions find no byte for a proof, and get `EIO`. A large write now waits for the limits first, 32 MiB at a time. |
| Any number of large trims at once | That tester queued three trims of 2,048 extents on disks of 128 MiB. All checked the index before any had stored a record, and got `ENOSPC`. They now take turns. |
| A turn that includes the first reservations | The next tester showed that a trim of an unavailable extent then blocks the others. The turn now starts after them. A trim whose extent failed during its turn still blocked the others, so a turn now ends after 2 s without progress. The queued trims then reserve again outside a turn, or each would stall for 2 s too. |
| **One proof for each round of a request** | Chosen |

**Tests.** `AbandonedSharedWriteTest`, `test_abandoned_shared_writes.py`, and `spec/connection.pml` with four counterexamples.
The unit test that expected `WriteOrder` to probe before each shared write now expects no probe there.

**Cost.** These figures were measured on the prototype, which has the same data path, on three servers in RAM and a busy machine.

| Median seconds of 7 alternating runs | 0.4 | Fixed |
|---|---|---|
| 500 writes of 64 KiB at depth 1 | 0.294 | 0.285 |
| 3,000 at depth 64 | 0.245 | 0.254 |
| A trim of 2,048 extents | 0.068 | 0.067 |

The ranges overlap in each row. Single runs showed three costs:

- `WRITE`, `DISC` and an immediate `close` dropped 39 of 40 writes, where 0.4 stored all. A sibling's `FLUSH` reported each drop. libnbd's half-close still works.
- Beside 32 small trims, whose floors overtake a batch, the large trim took 1.5 s instead of 0.3 s.
- 512 writes of 2 MiB to one range took about 2 s instead of 1.2 s, because batches are not merged.

No proof covers a client that fails over with its socket open, or a proxy that terminates TCP.
