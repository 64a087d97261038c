# In a takeover, a reader saw new data and then old

**Found by** the project's simulation (seeds 35995, 62704, 69765 and 93620); an independent tester (a model) who
recorded histories showed it on real processes.

**Symptom.** A reader returned the former owner's last write, and later the older data.

**Cause.** The owner's rewrite was the second phase of a consensus without the first. Nothing kept a reader or a
synchronization from spreading the write that it was about to discard.

**Fix.** Single-decree Paxos for each block, as [Takeovers](../../docs/design/takeover.md) describes. Replicas are the
proposers, so readers without write access and synchronizations decide a block in the same way, and no repair waits
for an owner. Ballots are versions, and the start revision stands in for durable promises, so no disk format changes.

**Test.** `TakeoverRaceTest` scripts the scenario of the four seeds in 48 interleavings. `spec/settling.pml` finds the
inversion with the rules of format 2, and none with the new ones, in up to 11 million states.

**Cost.** Three methods of wire format 3. Settling a block takes five round trips instead of two, but needs only two
replicas instead of three. While fewer than two can write, the owner's read of an undecided block waits.

Reasoned through, but not built:

| Option | Why not |
|---|---|
| Never discard: the owner takes the highest version of all members | One dead server stops the owner's reads until its extents have moved, and a refused write wins. |
| Never spread: the result is the median of the three fenced replicas | If one is lost and the others differ, either may have been returned. |
| The median, recorded under one fixed version by whoever reads it | After the loss of a member, two readers record different contents under that version. |
| Only the owner decides, and others wait for it | Repairs would depend on a client, and a fenced volume has no owner. |

The first model let both operations start, stop and repeat freely, and exceeded 2 GB at 22 million states. It now has
one long settling against any sequence of other operations.

**Not covered:** the union rule of a synchronization copies the highest version without a ballot. It needs an
interrupted ballot that reached one member, that member's outage of over 10 s, and the restart of another.
