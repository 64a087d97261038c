# A synchronization needs one witness of each copy set

## Problem

In 0.3, a read could return a version that two members held. A synchronization therefore had to hear two verified members of `current`,
or all three. Two ordinary faults stopped extents whose acknowledged data was intact and reachable:

| Faults | 0.3 |
|---|---|
| A power loss, after which one server stays down | Its extents waited for `evac disk fail` |
| A disk dies while another server is in maintenance | [No repair and no reads](bugs/evacuation-6-second-loss-beside-offline-server.md) |

A copy could also make a fenced write visible, as its second holder. So a synchronization ran ballots, unverified members gave promises,
and a sole survivor stored a mark ([the bugs](bugs/union-rule-after-takeover.md)).

## Options

| Option | Result |
|---|---|
| Wait for the offline member | 0.3. With 600 servers, one is usually absent after a power loss. |
| [Wait for 10 s only](rollback-limits.md) | A value that was read can disappear. |
| [Prove that no rollback happened](bugs/copies-3-restart-beside-dead-server.md) | Works for a restart, but a power loss erases the proof. |
| Return only what the whole write set holds | Chosen |

The last option had been rejected twice, and a Spin model "proved" that no design avoids the wait. That model required that any two members
can complete a read without the map. Once a doubtful read may wait for a change of the write set, the argument falls, and the model is deleted.

## Rules

[Synchronization](../docs/design/synchronization.md#witnesses) has them. Each has a counterexample in `spec/visibility.pml`:

| Without | Failure |
|---|---|
| A witness of `next`, or of a retained set | The answers miss a version that was saved during the transition. |
| The distinction between a verified and a restarted witness | The same, after a rollback of the only answer |
| A witness of a short set | The omitted member verifies a rolled-back one. |
| The limit of one offline member of `current` | Two offline members serve the old entry after the cutover. |
| Copying from every answer | Only the target has the saved version. |
| Finality's check for a running synchronization | A copy of a fenced write arrives after its source was rolled back, and changes a block that a session has read. |

The last row is the price of copying fenced versions without a ballot: beside a running synchronization, a reader uses a ballot instead of finality.

An earlier model in C++ completed searches of up to 22 million states with these rules. A takeover with a rollback and a cutover stopped at 50 million states
without a violation; each pair of the three was complete.

## Decisions beyond those rules

| Question | Decision | Reason |
|---|---|---|
| May a synchronization skip a silent member that the map shows as online? | No, as in 0.3 | The rules permit it. But two rollbacks then lose an acknowledged write (`absence_is_recorded`), and the wait is one failure detection. |
| Is the target of a move a witness? | Yes, until it restarts (`joining`) | It holds all that its sets have saved. The product had one flag for "not synchronized" and "possibly rolled back", which the model distinguishes. |
| Both disks of a short set fail, and the omitted member is left | Wait for `evac volume accept-loss`, which keeps that member's blocks | The first draft repaired at once, because a short set acknowledges nothing. That silently drops a value that was read. |
| A salvaged, fenced version beside one unverified member | Wait, also on a disk that never joined | Keys by join exclude former memberships, but not a slot whose journal record was never committed. |
| Delete the continuity files? | Not yet | A full disk that restarts needs them to tell refused writes from lost ones. They also let a restarted sole survivor repair its extent. |

## Old clones of all three disks

In 0.3, three disks without serial numbers that had all changed servers [confirmed each other](bugs/durability-3-two-clones.md), so three old clones served old data.
Waiting avoids that, so the exception is gone: a possible clone is never a witness. Moving all three disks of an extent at once now needs
`evac disk accept-salvage` for one of them, unless they have serial numbers.

No design detects old images of all three disks that appear under the original servers' names. Compare a run with writes after the images with one
without them. The disks are equal in both, and so is the map, unless every write is also recorded outside its three replicas. That would be a fourth
replica, which a fourth rollback defeats. The same argument covers two rollbacks beside an absent member, unless every power loss waits for that member.

## Cost

- Two rolled-back disks beside an offline member now serve old data; 0.3 waited. So does one mistaken `evac disk fail` of a running, partitioned
  server beside an offline one; in 0.3 that took two. [Incarnations](disk-incarnations.md) and [two waits](bugs/0.4-A5-A6-old-value-instead-of-a-wait.md) have since narrowed both.
- Reads that are not known to be saved cost more; see the [protocol](../docs/design/protocol.md#read).

## Structure

`Replica` had six fields and two sets of its disk for its verification, which several files assigned. `ReplicaTrust` is now one state with checked transitions.
Three call sites dropped an extent. Now `HostedDisk::free_copy` does, with a `FreeingProof` that only the disk's mirror of the map creates. That change found one
path without a proof: a replica that an offer had created was freed when a snapshot omitted it.

## What the random simulation found

| Seed | Symptom | Cause and decision |
|---|---|---|
| 44 | No recovery | Both disks of a short set had changed servers, so neither was a witness. A short set acknowledges no write, so its two answers now suffice. Spin (`RELOCATED_DISKS`) shows that one old clone loses nothing, and two lose only an unacknowledged write that was read. |
| 529, 20000661, 20003711, 20005753 | No recovery | The simulation killed both disks of a short set, which is the intended wait of the table above. Running `accept-loss` there would have needed an exemption in the linearizability check, so one of the disks returns instead. |

An independent tester (a model) showed two waits beside one offline member that `docs/reference/promises.md` had omitted. In one, a member was rolled back to before its join, and
so counted as salvaged. In the other, it had not caught up after a short set. Either way a single restarted disk remains, and serving would risk old data after its rollback,
while the offline member can still supply the answer. The waits stay, and the page lists them.

## A search that lost its counterexample

`ROLLBACKS=1 FAILURES=2 DISK_COUNT=5` must show that a rollback beside two failed members loses a write. With the witness rules it found nothing in 25 million states.
The counterexample still existed. The search is depth-first and tries faults first, and witnesses let many more repairs proceed after failures that precede every write, so
it never left those subtrees. Naming the failing disks did not help (8 million states). Permitting failures only after an acknowledgement, and the move only after all faults, finds it in 1.0 million.
