# A new block is refused before any replica stores it

**Problem.** A client sent a new block to three disks at once. If one was full, the other two kept a write that got `ENOSPC`. Such blocks were
written back into the repair reserve, failed `evac fsck`, and kept a full disk unverified after a power loss, because it cannot tell a refused write from a rollback.

## Options

| Option | Result |
|---|---|
| A `full` flag in each extent's entry, so that all replicas of an epoch decide alike | Rejected by reasoning. It takes one commit for each extent of a full disk, twice, and needs the map. Replicas also disagree on what is new if one has missed writes. |
| A soft limit, with a margin above it for the writes in flight | Rejected by reasoning. The reserve of a 64 MiB disk is about 30 blocks, and one client queues hundreds. Each new client would use up more of the margin for good. |
| Ask for space before every write | Exact, but every write pays a round trip. |
| Ask whenever the disk's state is unknown | No map field is needed. But the first write to each disk pays a round trip, and is no longer sent to two members while the third is silent, on which many scripted tests rely. |
| **A margin below the limit, in which writes take a lease** | Chosen. Answers carry the state, the map has it for new clients, and it expires for idle ones. |

The lease phase reuses `wait_for_write_set`, so a silent, full or outdated member is handled as in the write itself, and the phase has no timeout of its own.
`spec/fullness.pml` has 106,293 states, and a counterexample for each of the five rules.

## Wrong guesses

- A count of writes in flight is no sufficient margin: a client's last answer can be arbitrarily old. The rule needs a lifetime, and so an assumption about the fill rate.
  It holds for a 1 TB disk up to 300 MB/s, but not for small or fast disks.
- Releasing a lease at its write is wrong, because the engine charges a block to any reservation of its extent. Leases therefore only expire.
- The first version overshot the limit of a 64 MiB disk by 30 blocks in a burst. The first suspect was that the engine charges a write only when it leaves the queue, so a lease
  that does not fit beside the whole queue now waits for the admitted writes. That changed nothing: the margin of 28 MiB was below one client's window of 32 MiB.
  With a wider margin, 2 or 3 blocks remained: queued writes without a lease had consumed the leases of later ones. The wait now applies throughout a disk's last 32 MiB.
- A trim still got `ENOSPC` when the client had merged it with a refused write to its block. The trims of such a batch now run again by themselves.
- The first name was "hold", which already means the space of a reserved volume.

## What remains

Because of that assumption, the code that tolerates partly stored writes stays, and its tests now bypass the lease.
Leases do nothing for overwrites during the outage of a full cluster, or for a reserved volume then: the third copy needs real space on a substitute.

A write that reached `io_timeout` while a disk refused it returned `EIO`, and now returns `ENOSPC`. Seed 20002270 of commit 51b52314 showed such a timeout without any fault,
beside a cancelled transition. Why the 15 s limit for such refusals did not end that write earlier is untraced.

The continuity files stay too. Leases removed their use for full disks, but they are still the only proof for a restarted member beside an offline and a failed one, and they let reads
continue at once after a restart beside a dead server.
