# Model checking the replication protocol

## Problem

The rules for restart, rollback and writer changes had been reviewed on paper only. The model in
`spec/` has a switch for each rule, so that each is shown to be necessary and all to be sufficient
within the bounds of the searches.

## Gaps in the first version of docs/design/protocol.md

Each has a counterexample in `spec/checks.txt`, and the model with the rule passes.

| Rule added | Counterexample without it | Faults |
|---|---|---|
| `shared_query_next` | "Read quorum" was undefined. After a cutover, two lagging members of the former `current` answer a stale writer's query. Its clock lags, so it picks a version below a completed one, keeps it on retry, and is acknowledged without effect. | 0 |
| `unwritten_two_next` | The text required it, but the first implementation treated "no version" as held by everybody. The same two lagging members then answer zeros for a block written after the cutover. | 0 |
| `generation_from_versions` | A write-back or a copy spreads the new writer's version without its generation. The former writer's next write is then acknowledged without effect. | 0 |
| `generation_recheck` | The former writer's write is admitted; the new writer reads the block for a partial write; the first write completes and is acknowledged; the second overwrites it. | 0 |
| `own_start_revision` | A answers a read, is rolled back and synchronizes from B and C. B restarts, forgets A's start revision and takes the write-back. The reader counts A and B, and the next read returns the older version. | 2 in sequence |

No modelled rule is redundant. With the stored version's generation checked, the generation from the
map and from requests has a counterexample only for partial writes. Waiting for writes of the
table's own epoch is not needed for safety: the model waits only for earlier epochs.

By reasoning, not by a search: a former writer is fenced only where the new generation has
arrived. If the new writer's first write is still in flight, a later write of the former writer can
be acknowledged and then overwritten by it. That history is linearizable.

## Offers, partial reads and unreadable blocks

An offer was first argued to be just a view that advances. But a view also brings the volume's
generation, and an offer does not. Modelled separately, it has a counterexample that the
implementation did not exclude: an offered cutover replaces the two members that the new writer's
read has fenced, the former writer gets an acknowledgement from the new members, and the delayed
partial write overwrites it. Replicas now refuse such an offer (`offer_keeps_majority`).

The searches with offers and two clients did not end within three minutes. `LATE_WRITES` restricts
them to the order that matters. Likewise `CORRUPTS_ALL` takes the search with three corrupt copies
from 2,681,393 states to 391,517; the full one is in the deep tier.

## State space

Measured for one move on four disks with one write.

| Step | States |
|---|---|
| Sequential client operations, delayed writes, views that advance on demand | 1,434,003 |
| No table beyond a quorum; returned version forgotten once acknowledged | 494,544 |
| Reads only for results that matter; completion and copy merged into the last answer (measured with split writes, which add states) | 262,032 |

A fixed order of synchronizations took a move with a cancellation from 1,469,524 states to 638,279.
Resetting revisions once no answer predates them, with the third step above, took a rollback with a
restart from 6,338,197 to 1,075,056. `-O2` and `-DNOCOMP` gained nothing.

Wrong guesses: several removed rules have no counterexample in a plain move of one disk, because
the two disks that stay mask them. `synchronize_all_next` needed a cancellation, and
`cutover_same_epoch` three targets. Spin crashes on long arguments of an `inline`.

Measured on a shared machine: the 62 quick searches took 72 s with six jobs (400 s of CPU time), and
the six deep ones 194 s with four jobs.
