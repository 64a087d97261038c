# Sessions that have only read, across an upgrade or a live migration

**Found by** an independent tester (a model), on real processes.

## Symptoms

1. After the upgrade from 0.3, a guest wrote from a cache that a program without a token had outdated.
2. After the upgrade, a guest that had only read since a crash of its predecessor got `EPERM` for good. So did a name that was reopened after a clean close.
3. Such a guest also got `EPERM` after two live migrations, or after one and a run of `nbdinfo`.

## One cause of 2 and 3

The record knew only one session of the owner, `last_writer`. The migration of old records therefore had room for one export name, and a
live migration recognized any other source only while that was still the latest activation.

| Option (reasoned) | Result |
|---|---|
| Any eligible successor takes the ownership | Any host could take a crashed owner's volume at once, by printing two names. |
| The successor's name records that its source runs on the owner's host | The record does not know that after an `nbdinfo`. |
| Set a migrated `last_claim` to the generation | Admits every name that was printed beside the writer, also those that 0.3 refused. |
| **`owner_tokens`: the last eight tokens that the owner's host has activated since the latest claim** | One list serves both cases. A claim clears it (`claim_clears_owner_tokens` in Spin). |

Tokens that a gateway makes at an open are not listed, so `nbdinfo` displaces nothing.

## A delayed first write of a destination

In one random run, a destination lost its connection during its first write, and a new guest was then refused. The history fits a claim that committed
after the new guest's open: a standby has no activation that an open could supersede. The record now has the generation of the latest such open, and an
earlier standby must reconnect. Counting every open was rejected, because `nbdinfo` would then disconnect a destination. The rule only withholds claims, so
the Spin model, which permits them, is unchanged. A plain connection's delayed first write can still win against its successor on another gateway.

## What 0.3 has recorded (measured)

A second program of the owner's host shares the writer of its gateway, and commits nothing to the volume's record. Map backups of
release 0.3 from before and after these steps differed only in their revisions and checksums. A and B have tokens, and Z has none.

| Before | Step |
|---|---|
| A has written, and lost its connection | Z writes, and loses its connection |
| A has written, and B has read | A writes again |
| A and B have written | A writes again |

So the first case of symptom 1 has the record of every guest that has written, and symptom 2 has the record of a guest that reads beside a live writer.
The versions of blocks name only the shared writer, and 0.3's read logs end with its gateways.

| Rule for old records | Wrong answers | False `EPERM`s |
|---|---|---|
| Refuse whatever can be outdated | None | Every running guest |
| Admit only the last writer (the first design) | Those rows, and a program without a token that has followed a clean close or has released the volume | Every guest that has only read since a crash |
| **Admit what 0.3 admits, unless the record shows a later writer** | Those rows, and a program without a token that has left no owner between two connections of a closed name | A guest that has only read, if the last writer with a token has closed cleanly while its host stayed the owner |

Each remaining wrong answer needs two programs of one host that use a volume at the same time under 0.3, which that release does not protect either.
The upgrade guide states that limit. The chosen rule adds one such case, the guest beside a live writer. That writer's first reconnection
clears the list, so the case remains only if the reading guest writes first.

**Wrong guess.** The first draft trusted every cache record of the present generation. The backups showed that Z's clean close releases the volume and
leaves A's record, which A's own close erases. That is evidence of a later writer.

## Checks that had become weaker than in 0.3

- The simulation's monitor banned only caches that had written. It now bans every cache that was open when another began a successful write.
- It excused a failed write of any earlier connection at a migration's destination, and now only one of the source's last connection.
- It accepted every refusal while another host was the owner, and so could not find symptom 3.
- The tests of delayed writes opened their reader beside a connected writer, which is refused whether or not a write follows. Each kind of read now has a
  control without the delayed write, and a case in which the open has ended the writer.
- Scenarios of formats 1 and 2 were deleted with the code that wrote those formats, although migrated data still has their states. The simulated map now
  drops the later fields of entries on request.

One of those scenarios failed: a disk without the extent's stored entry, rolled back to before a rejoin of format 2, revived a discarded write under a session.
Such a join has no revision, so its migrated blocks passed as current. Freeing them would lose the extent if all three members lack their entries, and
0.3's reversion had [lost a copy](bugs/seed-32713-acknowledged-copy-is-reverted.md). The disk now keeps them and counts as salvaged, so its peers disprove the write.
If all three members do so, the extent waits for `evac disk accept-salvage`.

The test of a sweep that a rebuild interrupts also passes without the sweeper's comparison of `revision_base`. A rebuild restarts the whole controller,
sweeper included, so that comparison covers only the moment before the restart.

## `no_space` as a rejection

A client raises no barrier for a block that every member has refused with `no_space`. A member refuses before it claims a slot, a refused lease sends no data, and
the failures of the lease's round are not counted. The write log broke the rule: after a failed append, its direct write could return `no_space` while the frame could still
be replayed. It did so even for an overwrite of a logged block. That write is now repeated after the frames' release, like every other direct write.
