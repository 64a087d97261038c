# Snapshots as layers inside an extent

This page has the design, and the decisions of the disk engine and the replicas. [Creation](snapshot-creation.md) and [transfers](snapshot-transfers.md) have those
of controllers and clients. `spec/snapshot.pml` checked the rules before any code existed.

## The problem

A live volume cannot be backed up. Three of three copies of a running PostgreSQL volume were unusable although the copy succeeded, one discard
emptied a volume in 0.3 s, and a second site needs a full copy each time, which takes 37 days for 4 PB.

| Option | Verdict |
|---|---|
| A generation for each snapshot | Each snapshot drains the writer, and the engine needs the map to know whether it may overwrite. |
| Sealed extents, with a new extent on top | Up to 100 times the map entries, chained reads, and deletions that copy data |
| **Layers inside an extent** | Chosen. One map entry, one move and one quorum cover all snapshots. |

## Rules

Each write has a **layer**, which is a map revision, or 0 before a volume's first snapshot. The volume record has the **head layer** and one **boundary**
for each snapshot. A read has a **limit**, and yields the highest version in the layers up to it. The head has no limit.
A record that is not its block's highest is **retained**. **Invariant: nothing that a ready snapshot reads is undecided.**

1. A snapshot starts only on a settled volume. One commit opens a new head layer, and lists that number minus 1 as a pending boundary.
2. The writer gives the new layer to each write that it has not sent. A retry keeps its layer within a generation, and takes the present one under a new generation.
3. It reports once all writes of older layers are acknowledged. A write with an unknown outcome prevents that, even if it was overwritten.
4. The snapshot becomes ready at that report, or at once if no writer has claimed the present generation. The command then waits for three servers' disks.
5. Every new generation aborts a pending snapshot. For a silent writer, the controller commits a barrier, waits for the sweep, and starts again.
6. A writer sends under a generation only after a claim that the record shows for that generation, and takes the layer from the claim's response.
7. A write replaces the lower versions of its own and of higher layers. So the versions of a block's records ascend with their layers.
8. A ballot has the layer of its source. For a hole, that is the head layer in the view of the replica that reported it.
9. A replica erases a record once its view's head layer has reached the layer of the next record, and no boundary, even a pending one, separates them.
10. A snapshot read counts only replicas whose views list the boundary when the read completes. Its floor is saved, and needs no resolution.
11. A synchronization first waits until its view has reached those of the answers. It then copies, erases and reverts at every limit that rule 9 keeps.
12. A peer's hole erases records, and is never written as zeros. A floor erases no trim record above another record.
13. A deletion marks the snapshot, waits for three servers' disks, and then removes the boundary. A rebuild drops pending snapshots.

## What the combination with the present protocol changed

The first design had two separate models, from before writer sessions, barriers and reads of saved versions.

| First design | What fails or is unnecessary | Now |
|---|---|---|
| A barrier fences a silent writer, and the next attempt is ready at once "without a writer". | A barrier keeps the writer in the record, and `SessionStateMachine::observe_record` adopts its generation without a commit. Waiting for that writer never ends. Not waiting lets it write into the ready layer (`adoption_commits_claim`). | Rule 6 |
| Retries keep their layer. | A paused writer repeats its write after the barrier, when the snapshot can be ready (`resend_takes_new_layer`). | Rule 2 |
| Ballots go to the head layer, and the highest layer wins. | A reader that has not learned the settled generation still starts ballots. One in the new layer hides the writer's acknowledged write in the old layer, which has the higher version (`write_replaces_higher_layers`). | Rules 7 and 8. A ballot keeps its slot, so it needs no space. |
| All views but one are current. | After a deletion, one replica reclaims, and its floor leaves a hole. Two lagging replicas take that hole, by a synchronization or a ballot, and answer for the snapshot with zeros (`copy_awaits_view`, `hole_has_view_layer`). | Rules 8 and 11 |
| A rebuild opens a new layer, or writes hide below a lost one. | Rule 7 ends that hazard, and a new layer would make every overwrite of every volume need space. But the next snapshot must include the lost layers (`boundary_precedes_new_layer`). | Rule 1 |
| A floor and the sweep compare at every boundary. | Comparing the heads is safe within the model's bounds. | Neither changes. |
| Clients' write-backs to ready layers are refused. | Clients no longer write back. | Only the check of clients' writes remains. |

A hole reads at the floor's version, which can exceed that of the data in a higher layer. Stored as zeros, it would replace that data by rule 7
(`hole_is_no_write`). A late ballot can raise the version that a snapshot reads, but never changes its contents, so **checkers must compare contents**.

Two other layers for ballots were considered and not modelled. One layer for each generation makes every open cost space. The head layer at the
generation's start needs a field in every request, because replicas learn generations from requests, and a copy of the data for each ballot.

A wrong guess: three searches first lost an acknowledged write. The model had acknowledged a fenced write that a synchronization had spread,
which no replica does.

## The engine

| Option for the index | Verdict |
|---|---|
| One for each extent and layer | It would reuse all code, but layers never merge: with a snapshot each minute, a read of the head would search thousands. |
| A `std::map` of the blocks with layers, beside the index of heads | Built first. About 100 bytes for each block written after a snapshot and 64 for each retained record: 30 GB for a rewritten disk of 20 TB (calculated). A checkpoint repeated each of those heads. |
| A mask of 64 bits for each layer in a group of 64 blocks | Simple, but 16 bytes a block once random writes have given each block its own layer |
| **For each group, its distinct layers as varints, and an index into them in bit planes** | Chosen: 1 to 5 bytes a block, and the same bytes in a checkpoint. A lookup decodes up to 64 varints. |

Retained records are plain structures of 32 bytes, so a disk of 20 TB with a fifth of its blocks retained needs 2 GB for them (calculated). Packing them is open.

- A journal record that only says "write in layer L" fails. A checkpoint is interleaved with commits, so its replay can lack the head that such a write retains.
- Forty identities with layers overflow a frame's header (4,341 of 4,080 bytes), so a request of the ring has at most 36 frames.
- The crash test found that a ring's scan dropped the layer of each intact frame. Every copy of a `Block` by its fields has that risk.
- `get_usage` runs for every response, and first rebuilt the records of all logged blocks each time. It now does so once for each commit.

## What the replicas do differently from the plan

| Plan | What was wrong with it | Now |
|---|---|---|
| The engine knows nothing of the map, and a reclaimer tells it what to erase. | After its last snapshot was deleted, a volume kept its head layer. Each first overwrite still needed space, so a full cluster refused it for ever, also on a reserved volume. And an erasure decided outside the engine could overtake a reversion of the record above it. | The engine reads the view's layers. A write erases its unneeded predecessors in its own journal record, and reclaiming decides when it appends. |
| Lower the head layer at that deletion instead. | A writer would have to change its layer downwards, which the model does not cover. | Not built |
| The tables have a second list of retained records. | A drain would copy the heads and then seek back for the rest. | One list in the order of the slots, and a limit for each block of a fetch |
| The head is compared and fetched without a limit. | A snapshot can be taken during the copy. A client's write in the new layer then makes the head look obtained, and the version below it is never copied. | Every comparison has a limit, also on a volume without snapshots. |
| A fetch of a reclaimed version fails the synchronization, which is repeated. | With a deletion each minute, a long copy would store lost blocks and report them. | Limits are rounded up to the next kept one at each use. |
| Every synchronization waits for the views of its peers. | Volumes without snapshots could no longer be verified while the controllers are down. | It waits only for the revision at which a peer saw the volume's layers change. |
| A write waits until the view has its layer. | A server that is cut off from the controllers would stall every volume at its next snapshot. | Only writes with a `client` certificate wait, as for their generation. |
| The reclaimer is idle while the map is incomplete. | A synchronization would skip the same versions, so that protects nothing. | A merge never revives a boundary below the rebuilt head layer. |

## The sweep beside a drain and an absent server

A dead writer's volume must be swept, and the sweep needs each extent at rest on three online disks. With an absent server, the snapshot would wait for the
grace period of 10 minutes, and be abandoned after 85 s. A sweep that decides on the saving set would avoid all copies, but needs its own model. Instead, while a
snapshot waits for a sweep, the volume's absent members get no grace period, and its open moves have the priority of repairs.

## Measurements

`bench/snapshots/run.py dead-writer history`, with modelled nearline disks and a build optimized for size, on a host with a load average of 100 to 170 on 32 cores:

| Figure | Three runs |
|---|---|
| Seconds for a snapshot of 10 GiB with a dead writer, a drain and an absent server | 21.2, 21.2, 21.4 |
| Drain in MB/s, without snapshots (1.2 GB) | 190, 184, 199 |
| The same with 100 snapshots (2.2 GB) | 248, 241, 256 |
| Read / write p99 in ms at 330 requests/s, without snapshots | 4,522 / 4,915; 83 / 1,065; 1,671 / 2,949 |
| The same with 100 snapshots | 55 / 53; 65 / 65; 61 / 65 |

The drains differ in size, so a fixed start and end probably explain the higher rate; snapshots add no visible seeks. The latencies compare nothing: all three runs *without*
snapshots were overloaded. The cause is untraced. Their overwrites follow each other without the pauses for snapshots, so a backlog from the set-up is one guess.

That overload did not recur with the default optimization, at a load average of 30 to 160. These are three alternating runs each:

| Figure | Without snapshots | With 100 |
|---|---|---|
| Read p99, ms | 37, 44, 35 | 35, 36, 34 |
| Write p99, ms | 130, 221, 116 | 117, 118, 112 |
| Drain, MB/s | 213, 220, 181 (1.1 GB) | 252, 248, 251 (2.2 GB) |

## Simulation

Half of the seeds take snapshots. A quorum read hides one wrong replica, so the monitor also checks three copies of each snapshot's block after every step of a store.

Its first 320 seeds found one wrong answer, in four runs. The client sends a slow request to further controllers. One of those copies of a creation
arrived after the snapshot had been created and deleted, and created it again: the same UUID had other contents. The record now keeps the UUIDs of its last 16 deleted snapshots.

After that fix, seeds 1 to 1,000 and 100 seeds with long outages made 3,967 snapshots, without a wrong answer. Three of them met the [write timeout](bugs/journal-7-write-timeout-in-burst.md) of 0.3 s.
The first 25 seeds with snapshots missed three planted bugs of the writer's rules, which therefore name directed tests. Two planted bugs exposed weak tests: in one, a resumed drain chose
another target than the damaged one; in the other, a second copy of the same rule hid the bug.

## An accepted loss

**Found by** a fault test on real processes. After `evac volume accept-loss`, the earlier snapshots stayed ready and read zeros in the lost extents. As bases they made that silent:
a failback copied only the changes since the common snapshot, and exited 0 with zeros where the other site had the data.

Deleting those snapshots would break locks, and give up all their other extents. A mark that only clients check would miss a snapshot that is open already. So the volume's layers
list the lost extents, and the replicas, which get that list with their new entries, fail the reads. `SnapshotLossTest` covers both ways to accept a loss.
A secondary whose last snapshot is damaged gets no pull, so its planned promotion is refused until the source has another one.

An accepted salvage [needs the same mark](bugs/snapshots-salvage-undoes-trims.md).

Left out: shared volumes, whose failed writes nothing settles; copy-on-write clones; instant revert; synchronous mirroring; automatic failover.
