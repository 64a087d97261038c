# Replication protocol: departures from the starting design

The starting design (quorum registers, joint quorums, one transition) stands. These parts changed.
All were decided on paper first and then given to the Spin model and the simulation.

## Fences come from the map, not from requests

Problem: the design let any request raise a fence, but also required membership to come from the
map. Two sources of truth need a rule for every disagreement, and a fence held only in memory needs
care at restart.

Options: (a) a replica looks an entry up when it sees an unknown epoch; (b) the controllers push
each shard its part of the map. With (a), the first write to an extent needs a controller, which
breaks "I/O continues while the controllers are down", and a lookup answered by a lagging controller
can recreate a deleted replica. Chosen: (b). The fence is simply the epoch in the shard's view. The
heartbeat is the long poll, and it goes to all three controllers at once, so there is no failover
logic and no failover delay. Cost: three times the heartbeat traffic.

## One round trip for a write to an ordinary volume

The design queries versions before every write. With one fenced writer this is unnecessary:
(generation, counter) is above everything written before. Shared volumes keep the query. Sending an
optimistic clock version and repeating the write on a conflict was rejected: the same value would be
stored under two versions, and a reader could see it, then another value, then it again.

Two holes that this opened, both found by reading:

- The old writer's write is admitted but not durable; the new writer reads the block (and does not
  see it), merges a partial write, and overwrites it; both are acknowledged. Fix: the generation is
  checked again when a write completes.
- Attaching at the first write, with a fresh generation, lets a paused gateway attach late and
  overwrite the client's newer data with an abandoned write. Attaching at open avoids that, but then
  `nbdinfo` or a backup reader fences the virtual machine. Fix: the generation is allocated at open
  and stored at the first write.

## `retained` holds sets, not disks

With a flat list, "how many copies survive" has only a pessimistic answer: a dead source and a dead
former target count as two losses although no write had both. Keeping the former `next` sets makes
`min_copies` and the union rule exact.

## Answers from before a rollback

Verification without a map change has a gap that the design does not name. X acknowledges a version,
restarts with an old disk, and verifies against A before the same write reaches A. The client then
counts {X, A} as a quorum although X has lost the version. An epoch change would close the gap, but a
cold start would then need millions of commits. Chosen: two revisions in every answer (the peer start
revision rule), which is a crash vector reduced to its maximum.

## Exposed extents keep one flagged copy

Replacing all flagged copies in one transition spends time and scarce space on extents that are no
longer exposed. An extent with two or three flagged copies is therefore reduced to one, and the last
goes with the ordinary queue. It costs one more transition for 0.33% of the extents, and no more
copying.

## Two wrong answers that the model found in the first implementation

Both skipped the answers of `next` where no data seemed to need them: a read of a block at version 0,
and the version query of a shared write. But those answers are also what reveals a cutover. Two
lagging members of the old `current` then returned zeros for a block written after the cutover, or
let a writer with a slow clock choose too low a version. Neither needs a fault.

## Entries that reached only some members

"Fences come from the map" left a gap that a black-box test found under heavy load: all controllers
died during a drain after one shard, and through its redirect the client, had learned a new entry.
The other members could never learn it, so the extent stalled until a controller returned.

Options: the lagging shard asks its peers (fails if only the client knows the entry, and a new member
knows no peers); controllers sign entries (a secret to distribute, a MAC in every lookup); the client
offers the entry. Chosen: the offer, because the danger of a client's message, a dropped replica
created again, is excluded by comparing revisions. For one extent it is the step that the Spin model
already has, a view that advances to any committed epoch; the model does not separate the generation
from that step. Redirects now also carry the members' addresses, which needed a controller too.

## Refused writes in a full disk's reserve

With two of three members full, a refused write stayed on the third. The move that followed copied
the highest version into the full disks' repair reserve, the client's retry then succeeded, and after
a few extents the reserve was gone and the move stuck. The first guess, a target chosen by an outdated
usage report, was a real weakness but not the cause. Synchronization now leaves a block at the floor.
