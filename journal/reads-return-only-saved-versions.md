# Reads return only saved versions

**Problem.** Release 0.3 returned a version once two members held it, and decided a ballot with two acceptors. The third member knew nothing of either.

- [A value that was read disappeared](bugs/journal-16-read-value-disappears.md) when both holders were lost, and a discarded write appeared.
- Every synchronization had to assume that an absent member held the last copy of such a value. So two restarted members waited for the third,
  a second loss beside an offline server was not repaired, and copies needed ballots and survivor marks of their own.

The earlier entry proves that no fix exists, but assumes that every read completes without the third member *and* without the map. This design drops
that assumption for the reads that cannot know their version to be on all three.

## Options

| Option | Result |
|---|---|
| Keep two holders, and patch each symptom | Four patches had each caused the next bug. |
| Always write back to three | Built for the earlier entry: with one server down, acknowledged blocks got no reply. |
| Two stored versions and a second commit for each write | Modelled for the earlier entry: ends one of the two symptoms, and costs every write. |
| A primary or a chain (reasoned) | Ends it only if reads wait for the map too. It loses tied reads, and the project's relay prototype lost 19 to 30% of its throughput. |
| **Three holders, except for versions known to be saved; a waiting read has the member replaced** | Chosen. A client's own writes and settled data, which are almost all reads, keep their two responses. |

The rules were first searched exhaustively in a C++ model of one block on five disks, with a counterexample for each of 22 removed conditions, and are now
in `spec/visibility.pml`. No search has all bounds at their maxima: a takeover with a rollback and a cutover stopped at 50 million states without a violation.
Corruption, salvage, full disks, version floors and offers are covered only by the simulation. Conditions that looked unnecessary, and are not:

| Guess | Counterexample |
|---|---|
| In a move, all of `current` is as good as the write set. | The target has synchronized before the write-back, and later verifies a rolled-back member. |
| A fenced version on all three members is decided. | A delayed ballot overrides it. |
| So it is if nobody reports a promise. | Restarts have erased the promises, and the third member still accepts the ballot. |
| A version known to be saved is stable for a session. | An abandoned write of a later generation replaces it. |
| A read may learn of the settled generation while it runs. | Its version was discarded while the response was in flight. |

## Choices in the code

**A member resolves the block, not the client.** Clients used to write back themselves, and fell back to a replica after a refusal, which a `reader`
certificate always got. Keeping that path would have needed a client to replace members for its reads. A reader that alone misses a server would then change the
map, and a `reader` certificate would need that right. With one path, `is_write_back` left the client protocol, and so did both rewritten error codes. The
usual reason for a missing copy is a write in progress, so the client first asks that member to respond after its admitted writes, which transfers no data.

**A short set is `next == current` and one omitted member.** The model's short set is a `next` of two disks. Some 80 expressions assume three disks in a
copy set, and a writer that reaches the third member would have had to undo what a reader had committed. With the omission as a separate field, placement,
the census and writes are unchanged: a write needs all three of `current`, which includes the short set. The leader sees a cancelled transition, and
must only commit it again before the members synchronize.

**No table of decided ballots.** The design remembers them in memory, because a copy can put a ballot on a member that never accepted it. That table
would grow with every block read during an outage. A replica instead reports whether it would accept its stored ballot now, which is the model's
acceptance step. For that, its implicit promise rises with each epoch. The price is one more ballot for a block that is read again after a change of epoch.

**Restarts before the generation do not count.** Start revisions differ from the creation of an extent, so the rule of equal peer start revisions would make every
first read a ballot. A restart before the generation's commit can only have erased promises that the generation refuses anyway. A member can
also miss a later restart for good, so the comparison of an extent passes the highest revision to all.

**Ballot states only on request.** Whether a fenced write is in progress is a scan of the disk's pending writes. An ordinary read does not ask.
After a doubtful read, the next 16 operations of that volume ask all members at once, which saves their second round trip.

**Holes.** A session that reads a thin, unsettled volume beside an absent member needs a ballot for each hole. These records could fill the index that the
repair needs. Refusing the acceptance would leave promises that prevent finality for ever, so the resolver checks the index before it asks for any.

## What failed

**256 queued reads of four blocks that are being written, while the client misses one member** (simulated; under 100 ms before):

| Change, cumulative | Longest read (ms) |
|---|---|
| One resolution of a block at a time | 663 to 937 |
| No lock if nothing is written | 316 to 351 |
| No extra wait for a write in progress | 276 to 389 |
| A lock only for ballots | 335 to 354 |
| Members that did not respond to the read are asked last | 271 to 302 |
| A hedge after two read delays instead of 250 ms (reverted) | 328 to 919 |
| **Concurrent reads of a block share one resolution** | Under 100 |

Each of the 256 reads had its own resolution, and each resolution read the whole block from a disk. All six earlier changes made one resolution
cheaper, and none made them fewer. A read may use any resolution that starts after the read itself, so sharing needs no new safety rule.
Confirming the client's own version without data would have needed one.

**Ballots of different members overtook each other** (seed 117, hard disks). Each client asked its least loaded member, and the lock that serializes
ballots is per member. A read that arrived during a ballot saw an unstable version, and started the next ballot on another member. One block got more than 15
ballots in 2.2 s, each a data write on three disks; one read took 2.9 s, and a write of another volume on those disks exceeded its timeout of 0.3 s.
The failure named the shared volume, so reserved versions were the first, wrong suspect. Three changes:

- All clients prefer the first usable member of `current`.
- The version query of a resolution waits for a ballot that is being stored, and then finds it decided.
- A holder of the contents stores the ballot with `change_version`, which writes only a journal record.

Seed 1030 showed the same conflict without an end, for 60 s. A member whose fetch was slow promised a higher ballot, found that another ballot had replaced
its source, and gave up, so its promise only made the decided block unreadable again. It now collects the versions once more before it asks for promises.
A resolution that has waited for the member's lock keeps it; counting each wait as a failed attempt had sent the clients to the other members.

**A short set acknowledged a write** (seed 20000464). The check of an overtaken shared write used `is_saved`, which predates short sets in that code, instead of
`can_acknowledge`. A write that a full member had refused was thus acknowledged with two copies.

**Servers knew their peers' addresses only after a move or a restart,** so a resolution needed a controller. A shard now looks up the members of all its extents.

## The limit of short sets

A value that a short set has saved is on two disks, and only an unacknowledged write is affected. Every loss of those two that the cluster can see
ends in a wait or an error, not in the older value of the third member: both fail, both copies are corrupt, or one of each. One rollback is repaired from the other disk.

What remains is a rollback of one beside a rollback or failure of the other, before the third has caught up. That state equals a power loss without any rollback
and without the read, from which the extent must return by itself. Only a third durable record of the read tells them apart. A short set exists only while no third disk can
store one, and with three servers the map's majority is on the same two machines, whose images roll it back too. Waiting for the third disk instead would leave the acknowledged writes of a shared or
unsettled volume unreadable during the crash of one server, which breaks the first promise.
It is therefore a stated limit in `docs/reference/promises.md`.
