# Deterministic simulation

## Problem

The Spin model checks the rules, and the black-box tests check real processes, but neither runs the
production code through many thousands of fault interleavings that can be replayed.

## Design

| Choice | Reason |
|---|---|
| Each seed enables a subset of the faults | A fault that is always present hides the bugs that need its absence |
| Requests come in bursts, and faults aim at bursts and map commits | Most virtual time is idle, and a run has only about 1,300 requests |
| A wrapper around each `BlockStore` | It sees versions and contents, so the copy count needs no hook in the production code |
| A destroyed disk counts for what it once held, and the bound stays three | A bound lowered to two would accept a lost copy on any other disk |
| Worker processes | An abort ends one seed and names it |

Measured on a loaded machine: 0.10 to 0.23 s of CPU per seed, and 1.5 s under ASan with UBSan.
Two byte loops took 24% of it, in the checker and in `is_all_zero`; both are now `memcmp`.

## Bugs found

| Bug | Failed seeds (measured) |
|---|---|
| A new writer's partial write read its base while the former writer's refused write was still being stored, and undid it after others had read it | 3 of 4,000 |
| A repair never reconsidered evicted disks, so an extent stayed at two copies after space was freed | 1 of 2,000 |
| A trim skipped a hole that a cancelled, queued write then filled | About 1 in 1,200 |
| A synchronization trusted a cached `failed` from before the disk's return | None; found by reading the code |

After the first three fixes, seeds 501 to 30,500 passed on 7ff8ba8. After the fourth, seeds 1 to
1,000 and 100,001 to 116,000 passed on f04087c.

## Open

- **A partial write can undo an unacknowledged write** that a concurrent read returned, at first in
  21 of 30,000 runs. [partial-writes.md](partial-writes.md) has the fix and the case that remains.
- **A delayed duplicate of a volume creation** can apparently create the volume again, empty, after
  its deletion, if the sender keeps its connections open. Two of 5,000 runs read zeros through the
  name of a deleted volume. The map now remembers the creation ids of the last 1,024 deleted
  volumes, and the workload again uses a volume that it opens during the deletion. The cause is
  still unconfirmed: with that workload, 6,000 seeds passed both with and without the change.

## Planted bugs

The first list showed gaps in the checks:

| Missed bug | Why | Added check |
|---|---|---|
| A restarted replica is verified at once | The final verification rewrote every block | `health` must not stay `ok` without three copies; fsck runs before the rewrite |
| The store skips the data checksum | The client's own checksum hid it | Every block that a store returns is compared |

Random partitions also missed two bugs that Spin found, in 4,000 seeds: both need former members
that have not heard of a cutover. A fault that isolates them at the commit finds one of the two.

Four planted bugs were not caught by 800 seeds. Each now has a scripted test in
`protocol_rules_test.cc`; `spec/checks.txt` has a counterexample for the last three rules.

- An answer from before a rollback counts toward a quorum.
- A shared volume's version query ignores `next`.
- A replica does not take the generation from stored versions.
- A replica does not check the generation when a write completes. The first fix above may have made
  this check redundant.

Two early catches were false: the failures came from the workload (a full cluster, and probably the
name of a deleted volume). Read the message of a catch, not only its seed.

## Independent review of the checker's exceptions

| Exception | Verdict |
|---|---|
| `undone_write` | Sound. Every successful write discards the older bases, so a partial write always starts from a value that includes the latest acknowledged write. |
| Reads across a two-disk loss | Too weak, and tightened. |

The second exception hid two kinds of violation. A read in progress at the loss was dropped from
both halves of the check, so it could return anything. And all earlier reads were forgotten, so the
later of two concurrent acknowledged writes could be lost. It also applied when the fault found
fewer than two victims. Now only a read that returned a write unacknowledged at the loss is exempt,
and only from the order with later reads.

`linearizability_test.cc` has both histories. It also compares the checker, with both exceptions on,
against a direct statement of promises 1 and 2 on 100,000 random histories.

## Scripted map recovery

Random seeds never lose the map. Reading the recovery code found five bugs, each reproduced in
`map_recovery_test.cc` before its fix.

| Bug | Fix |
|---|---|
| With two failed disks, the two empty members of a rebuilt entry synchronized with each other while the only holder was offline, and reads returned zeros | Failed disks fill the entry, and ordinary repair replaces them |
| An unknown disk that registered after entries were rebuilt was served, which frees its data | It is refused; registration and reconciliation conflict on one key |
| The writer of a volume created after the backup was not fenced, and fenced every writer of `recovered-ID` | The record gets a generation; writes without one skip the check |
| A read beyond the recovered size of a grown volume repeated its lookup forever | A lookup of the entry itself follows, and reports `not_found` |
| A draining disk got its `drained` event from a restored map without entries | No such event before the reconciliation |

A block without an intact copy stopped every synchronization of its extent; see
[unreadable-blocks.md](unreadable-blocks.md).

## 100,000 seeds

Seeds 1 to 100,000 ran on `8c3ed1e`: 130 million requests, 1.97 million cutovers, 22,147 CPU
seconds. Three failed. Each has a test in `synchronization_test.cc` and a planted bug that undoes
its fix.

| Seed | Failure | Cause | Fix |
|---|---|---|---|
| 37625 | A read returned zeros after an earlier read had returned data | An unacknowledged write was on two replicas. One was rolled back and verified by the union rule while the other was offline. | [The union rule waits](rollback-limits.md) |
| 59222 | Two copies of an acknowledged write after the cluster had counted as healthy | A target was rolled back between its synchronization and the cutover. Only members of `current` were reported as degraded. | Every restarted member is reported and synchronizes by itself |
| 26762 | A read failed with "no replica has an intact copy" | A corrupt, unacknowledged write set the floor and kept a restarted replica unverified | [A lower floor](unreadable-blocks.md) |

For 59222, a cutover that is conditional on the targets' registrations was rejected. Writes that are
acknowledged during a transition have their third copy on the target, so its rollback matters
without any cutover, and for as long as the evacuation is paused.

## 90,000 further seeds

Seeds 300,001 to 390,000 ran on `ccf4c71`, with those fixes: 116 million requests, 1.76 million
cutovers, 18,285 CPU seconds. No run had an undone write. One failed.

| Seed | Failure | Cause | Fix |
|---|---|---|---|
| 331115 | An empty disk stayed `offline` | Its shard registered again while the addition was in progress, and forgot the path. The disk then died, and the repeated addition reported that only to the operator. | The shard records the path first. After a crash, the repeated addition marks a dead disk as failed. |

One third of that run took 80 s longer than its CPU time explains, probably for one seed. With a
heavier workload the history check had also run for minutes, because unsuccessful trims are all
alike and it tried their subsets. It now skips an unsuccessful write that changes nothing or that an
equal, earlier one can replace. Skipping can only make the check reject more.

On the same commit, `check_planted_bugs.py` caught all 35 bugs: 21 by seeds, the latest at seed
7,494, and 14 by scripted tests.

Seeds 600,001 to 614,000 passed on `f43b348`, without an undone write. The bug
`base_from_later_writer` was added later and is caught too.

## 102,000 seeds with all fixes

Seeds 1 to 102,000 passed on `2ae2698`, without an undone write: 132 million requests, 2.02 million
cutovers, 16,031 CPU seconds.

## A removed disk as a target

One more frame at the start of each connection changed every schedule, and seed 750 then failed. A
repair chose a drained, flagged disk as its target in the millisecond in which an operator removed it.
Each transaction guarded only its own keys, so both committed. Two further disks then died, a retained
set had no survivor, and the extent stayed blocked although one disk held all its data.

A transition to a flagged or lost disk then rewrote that disk's record, so only one of the two
transactions commits. Guarding every target would double the conditions of a storm's transactions. A
controller whose map predates both the flag and the removal can therefore still choose the disk,
which costs what the failure of a target does.

A review found that these rewrites starve the record's other writers, such as the supervisor, which
commits the changes of all disks in one attempt per tick. Now only the record of an empty disk is
rewritten. Otherwise the transition has a condition on the page of one of the disk's extents, which
rules out a removal. Simulated, with 64 concurrent repairs to one flagged disk and commits of 0.18 ms:

| Guard | Failed updates of the record | Slowest urgent commit |
|---|---|---|
| Rewrite the record in every transaction | 66 of 74 | 9.2 ms |
| Rewrite it only while the disk is empty | 0 of 53 | 0.3 ms |

Of the next 33,000 seeds, 29085 failed for a flaw of the scenario. A swap left one of three servers
with only a removed disk. The cluster rightly reported blocked extents, but the simulated operator added
disks only to servers that some record names. It now also adds them to others; no check changed.

## 100,000 seeds with stripes and ranges

Seeds 1 to 100,000 ran on 81822cf (26 failed) and on 3a7f9cf (22 failed). A first, partial run on
7f64fc9 found two faults that are fixed:

| Seed | Cause | Fix |
|---|---|---|
| 94154 | A crash tore a write, and the disk then lost its journal. The salvage indexed the slot by its header, so the client's retry was acknowledged without being stored. | The salvage marks a damaged block as corrupt. |
| 42765 | Each retry of `fsck` started another scrub of the journal, and all reread one slow bad sector. | One scrub at a time |

Four histories are not linearizable. In each, the former owner's last write is on one replica. The new owner
reads the other two and settles the block with the older data. Between that read and its write, another
reader fetches the abandoned write, writes it back and returns it. Replicas admit such a write-back although its
generation is fenced, because a reader cannot know whether the version was acknowledged. Discarding every content
below a later generation in the reader was tried, and spread refused writes in 1 seed of 1,000. Untried: the
settling write adopts a version that a replica has accepted by write-back.
