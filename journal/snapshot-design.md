# Snapshots: the design before its code

**State: designed and modelled; only package A is built.** No command creates a snapshot. `spec/snapshot.pml` checks the rules; the other
packages and all sizes below are reasoned from the source, and nothing is measured.

## The problem

A live volume cannot be backed up. Three of three copies of a running PostgreSQL volume were unusable although the copy succeeded, one discard
emptied a volume in 0.3 s, and a second site needs a full copy each time, which takes 37 days for 4 PB. There are four steps, each useful alone:
snapshots; changed blocks, revert, clone and backup; schedules, locks and groups; mirroring. This page settles the first and outlines the others.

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

## Shared declarations

These come first, in one commit, so that the three packages can proceed independently. Each field is tagged, and its default means "no snapshot".

```cpp
// base/ids.h
enum class Layer : uint64_t { base = 0 };
inline constexpr Layer kHeadLimit{UINT64_MAX};
// protocol/block.h
struct Block { ...; Layer layer; };
struct BlockInfo { ...; Layer layer; };
struct ExtentSummary { ...; RetainedSummary retained; };   // digest, data blocks, corrupt blocks
// map/volume_layers.h; VolumeRecord::layers
enum class SnapshotState : uint8_t { pending, ready, deleting };
struct Boundary { Layer limit; SnapshotState state; };
struct VolumeLayers {
  Layer head;
  std::vector<Boundary> boundaries;              // ascending; at most 256, of which one is pending
  bool has_boundary(Layer limit) const;
  bool is_sealed(Layer layer) const;             // a boundary that is not pending includes it
  bool needs_record(Layer layer, Layer next_layer) const;   // rule 9
};
// map/session_state.h
struct SessionState { ...; Generation claimed_generation; };
// protocol/storage_messages.h, range_messages.h, copy_messages.h
struct ReplicaHeader { ...; Layer limit = kHeadLimit; };    // reads, tables and fetches
struct ReplicaStatus { ...; bool has_boundary; Layer head_layer; };
struct GetTableRequest { ...; bool includes_retained; };    // Response::retained_blocks
```

## Package A: engine and log

Files: `src/disk/engine`, `tests/unit/engine`, `tests/simulation/scenario/observed_store.cc`, `docs/{disk-format,write-log}.md`.

```cpp
// disk/engine/layer_store.h, a base of BlockStore. Writes take the layer from Block::layer.
virtual BlockInfo get_version_info(ExtentId, uint32_t index, Layer limit) const;
virtual std::vector<BlockInfo> get_retained_table(ExtentId, uint32_t first_index, uint32_t count) const;
virtual Task<Result<Block>> read_version(ExtentId, uint32_t index, Layer limit, IoPriority);
virtual Task<std::vector<Block>> read_versions(ExtentId, std::vector<uint32_t> indices, Layer limit, IoPriority);
virtual Task<Result<void>> write_lost_version(ExtentId, BlockInfo record, SpaceClass);
/// Erases the records that still have these layers and versions. Needs no space.
virtual Task<Result<void>> erase_versions(ExtentId, std::vector<BlockInfo> records);
```

| Part | Design |
|---|---|
| `version_chain` | The records of one block as a value, with the pure functions for rule 7, a limit and an erasure. Writes, replay and salvage share them. |
| `layer_index` | Sparse, beside the unchanged head index: the layers of heads outside layer 0, and the retained records. A block without either takes today's path. |
| Journal | `layer_change` has the block's head, a range of erased layers and at most one retained record. `checkpoint_retained` is a last stage. |
| Slot header, superblock | The reserved `layer`; `kLayerFeature` is durable before the first such slot. |
| Space | A write that replaces no data is a new block. Retained blocks count as used, and no hold covers them. |
| Write log | `FrameIdentity` gets the layer. `LoggedWrites` and `Destager` supersede a frame only by rule 7. |

An index for each (extent, layer) would reuse all present code, but layers never merge: with a snapshot each minute, a head read would search thousands.
A record that only says "write in layer L" fails too. A checkpoint is interleaved with commits, so its replay can lack the head that such a write retains.

- `merge_request` and `count_trim_run` must not combine layers. A trim outside layer 0 takes one record for each block.
- **Open:** `LayerIndex` is a `std::map`, of about 100 bytes for each block with layers and 64 for each retained record (calculated). Large disks
  need a packed form, such as a table of layers for each group of 64. A checkpoint also repeats the head of such a block.
- **Open:** `has_slot`, `get_read_error_duration` and `change_version` take only the head, and the retained table is not in slot order.
- **Open:** once a disk has layers, `get_summary` and `get_usage` scan its frames on each call. They need running totals.
- Forty identities with layers overflow a frame's header (4,341 of 4,080 bytes), so a request of the ring has at most 36 frames.
- The crash test found that a ring's scan dropped the layer of each intact frame. Every copy of a `Block` by its fields has that risk.

## Package B: replicas, synchronization and fsck

Files: `src/server`, `src/protocol/{table_set,shard_messages}`, `src/tools/fsck`, `tests/simulation/scenario`, `docs/{protocol,synchronization,version-floor}.md`.

| Part | Design |
|---|---|
| `ShardView::find_layers` | From the volume records of heartbeats. Null for an offered entry, which then reclaims nothing and answers for no snapshot. |
| `replica/read_service` | Passes the limit, and sets `has_boundary` after the read. Prefetched blocks already need the index's version. |
| `replica/write_rules` | Refuses a client's layer if it is sealed, and waits for the view if it is above the head layer. The check of the stored version stays on the head. |
| `replica/block_resolver` | The layer travels with the contents. A hole never takes `change_version`, which keeps the stored layer. |
| `replica/version_reclaimer` (new) | Rule 9, and the lowest trim record of a block once it is at or below the floor. Paced like `trim_reclaimer`. Idle while the map is unconfirmed, recovering or incomplete. |
| `TableSet::get_quorum(entry, index, limit)` | `list_limits(index)` returns one limit for each run of kept limits with equal answers, so the work follows the records, not the 256 boundaries. |
| `copy/{copy_plan,block_copier,block_reversion,lost_blocks,read_back,former_copies}` | `MissingBlock` gets a limit, and each per-block set becomes a set of (index, layer). There is no second path. |
| `scrubber`, `last_copy`, `fsck` | Include retained records. An error names its snapshots, and overwriting the block no longer clears it. |
| Simulation | Creates and deletes snapshots, and reads each again after every fault. Each rule gets a planted bug. |

- Replicas reclaim at different times. Unequal retained digests only cause an exchange of tables, and a fetch of a reclaimed version a retry.
- `store_zero_blocks` writes a peer's hole as zeros, which rule 12 forbids once the block has layers.
- `Replica::retained_blocks` and `ExtentEntry::retained` already mean other things. Rename the first.
- `floor_raiser` must not count the trim records that rule 12 keeps, or it raises the floor for ever.
- A table can have eight times the extent's blocks, so it needs pages. Copy in slot order across layers, or a drain seeks for each snapshot.
- A stalled table omits expired writes. Sealed layers have none, so snapshot reads need not wait for them.

## Package C: map, controller, client, NBD and command line

Files: `src/{map,controller,client,nbd,library,tools/cli}`, `src/protocol/{snapshot,ownership}_messages.h`, `tests/integration`, the remaining docs.

| Part | Design |
|---|---|
| `map/snapshots` (new) | `apply_snapshot_event(VolumeRecord&, SnapshotList&, event, Revision)`, a pure state machine like `apply_ownership_event`. Events: start, report, mark as deleting, remove. Each names the snapshot's UUID, and is idempotent. |
| `snapshots/VOLUME` | `SnapshotList`: the limit, UUID, name, size and creation time of each. It changes in the volume record's transaction, and the disks of the first stripe group store it. |
| `map/ownership` | Raising the generation removes the pending boundary. A claim and a session's own barrier set `claimed_generation`; the new `SnapshotBarrierEvent` does not. |
| `services/snapshot_service` (new) | Create, list and delete, with `confirm_stored_change`. It refuses a shared volume, a reserved one without `--allow-thin`, and an extent above eight times its size. |
| `services/snapshot_completer` (new) | A duty of the leader: applies the writer timeout (5 s), restarts aborted attempts, and finishes deletions. The list keeps an aborted request for 90 s. |
| `WatchLayersRequest`, `ReportLayerRequest` | A long poll for each writing client thread, because reports every 2 s miss the target of 1 s. A report names the activation, the generation and the layer. |
| `client/layer_tracker` (new) | The writer's layer, and its sent batches by layer. `Batch` takes its layer at the first send of each generation. |
| `SessionStateMachine` | A generation above `claimed_generation` leads from `writing` to `active`, so the next write claims again. |
| `client/snapshot_session` (new) | A read-only `VolumeSession`. `ReadView` gets the limit, and knows every version as saved. Block status uses the limit too. |
| NBD, library, command line | `VOLUME/SNAPSHOT@UUID` as a read-only export, under the volume's access rights. `evac snapshot create`, `list`, `delete` and `uri` come last. |
| Placement, `status`, metrics, web page | Count stored bytes, not the extent's size, and show the retained bytes. |

- **The sweep waits for moving and degraded extents,** so a dead writer during a drain or an outage delays a snapshot until their cutovers. The target of 90 s needs
  those moves to go first, or a sweep that decides on the saving set. The second needs its own model.
- A claim that only renews the generation must not raise `last_claim` for nothing, nor wait for a fence again. `spec/ownership.pml` needs that step.
- `volume_lineage` must merge boundaries across rebuilds. A deletion wins, and so does the higher head layer.
- After a rebuild has lost a layer, its predecessors stay until the next snapshot. A rebuild can raise the head layer to the highest that a disk reports.
- A block's first overwrite in a layer can get `ENOSPC`, and reservations do not cover it. `docs/promises.md` and `docs/capacity.md` say the opposite today.
  The space lease must treat that write as a new block. No snapshot is ever deleted for space.
- A trim may skip a hole only at the head, as today. A snapshot keeps its size when the volume grows.

Order: the shared declarations; A, B and C in parallel; the simulation on idle volumes, then with writers; the commands.

## Steps 2 to 4

| Step | Outline |
|---|---|
| 2. Changed blocks | Compare the versions at two limits, from a read quorum. There is no bitmap to invalidate. A ballot or a floor can add an unchanged block, and nothing omits a changed one. Export as `qemu:dirty-bitmap:BASE`. |
| 2. Revert, clone, restore | One transfer: mark the target `partial`, fence and settle it, copy what changed **on either side** since the newest common snapshot UUID, trims included, take the snapshot, clear the mark. After a crash, repeat it. |
| 2. Backup | The same transfer to a qcow2 chain through `qemu-nbd`, with checksums beside each file, and a rename at the end. A hold keeps the base. `qemu-img convert` with `x-dirty-bitmap` exits 0 with a wrong image, so it cannot be the tool. |
| 3. Schedules and locks | The leader expires by age, never by count, and never the newest snapshot. Time is one counter that the leader advances, so a clock step expires nothing. A lock only grows, and also blocks a purge. |
| 3. Groups | One commit for up to 16 volumes. Each writer pauses all writes of the new layer, even resent ones, until all have switched; after 100 ms the attempt is aborted. |
| 4. Mirror | The second cluster pulls with the same transfer and a `reader` certificate. Promotion reverts to the last complete snapshot. Failback mirrors in reverse, after a snapshot of the divergent writes. |

The Spin model covers none of these steps. Left out: shared volumes, whose failed writes nothing settles; copy-on-write clones; instant revert;
synchronous mirroring; automatic failover.
