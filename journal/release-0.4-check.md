# The independent check of release 0.4

A tester (a model) that wrote none of the code listed the promises, recorded clients of real processes under faults, and checked the records.
All figures are **measured** on one virtual machine with 32 cores, whose load average was 29 to 216. They show correctness, and are no benchmark.
The recorder and the checker are not part of the repository; [`tests/history`](../docs/development/fault-testing.md#recording-and-checking-a-history) has simpler ones.

## Promises

| Promise | Check | Result |
|---|---|---|
| An acknowledged write or trim survives moves and the loss of one server. A read returns the latest one, also with a stale map. | Linearizability of each block, with unaligned requests, trims and reported holes | Held |
| No wrong bytes | Each byte follows from its write's id and its position | Held |
| At least two copies, also if the draining disk dies | `min_copies` every 0.8 s, and `fsck` at the end | Held under single faults; lower after a crash of all servers, or with two faults at once |
| Evacuation yields to clients | The longest request of each fault | [Below](#outages); the p99 was not checked |
| One writing session. A fenced, replaced or read-only one never writes, a refused write is never read, and a block that the owner has read changes only by its writes. | Three competing hosts, `volume fence`, and connections that close with open writes | Held |
| A snapshot has all earlier writes and no later one, and is a prefix of its group's writes | It enters the history as one read, from its latest write to the end of the command | Held |
| A snapshot always reads the same, or fails after an accepted loss. `snapshot diff` omits no change. | Repeated reads, also after rebuilds of the map and `accept-salvage` | **Broken** in one case, [now fixed](#the-find) |
| Backups, restores, clones, reverts and mirrors equal their snapshot, also if they are killed and repeated. A planned switch loses no write. | Every byte, backups also through `qemu-img` | Held, except in that case |
| The trash keeps a volume with a locked or held snapshot | No test had this, and its steps take an hour on real processes. `TrashTest.KeepsAVolumeWhileASnapshotIsLockedOrHeld` is new. | Held in simulation |
| Five etcd members start without one, and the cluster serves within 30 s and repairs itself | Power cuts from which a rack, or a server, and an etcd member do not return | Held, but [late on saturated disks](#saturated-disks) |
| Clusters of 0.1, 0.2 and 0.3 migrate | [Below](#migration) | Held |

## Recorded histories

Clients used NBD and the library on seven volumes, while one to three disks drained continuously. All disks were encrypted. The runs differed in TLS,
`nearline` or `ssd` disks, logs on hard disks or flash, sparse disks of 8 GiB with the default read cache, and volumes that changed their class every 3 s.

Up to three faults ran at once: kills, pauses, full, partial and one-way partitions, resets, packet loss, clock offsets, old and empty disks, two old disks,
dead, hung and corrupting disks, a crash that loses the flash device, and the loss of all servers, all controllers or all of etcd.

| Commits | Runs | Requests | Faults | Cutovers | Snapshots | Stale, lost or wrong data |
|---|---|---|---|---|---|---|
| c97e8244 to 47750254 | 20 | 1,033,640 | 864 | 17,123 | 1,161 | None |
| 789e2e0c | 5 | 154,781 | 264 | 5,002 | 422 | None, and no other check failed |

The only later change of the product, 25699225, selects when a log host is replaced. This check did not run on it.

The checker can fail. It gave the expected verdict on 31 planted histories, on 2,000 random ones (790 wrong) beside an exhaustive search, and on 28 altered
reads of a real history. After a deliberate rollback of all servers, it reported 358 blocks, and ten snapshot reads or lists of changes.

Six of the first 20 runs failed another check:

| Runs | Report | Cause |
|---|---|---|
| 3 | Block status showed zeros as data | That is documented for doubtful blocks. The check had run before the volumes were settled, and passed once it waited for that. |
| 4 | A repair took over 60 s | [Saturated disks](#saturated-disks) |
| 1 | `ENOSPC` | The run had disks of only 64 MiB in the class `ssd`, and as replacements, beside 88 MiB of volumes with snapshots. Its seed passed with larger disks. |

| Further test | Size | Result |
|---|---|---|
| A mirrored group, with kills and pauses in both clusters | 187 faults, 340 snapshots, 15 planned and 8 forced switches | Equal contents. A repeated `mirror start` advised `mirror demote`, which is fixed. |
| Random snapshots, reverts, growths, backups, deletions, old disks and map losses against a model | 851 steps, 31 lost or rolled-back maps | Equal contents |
| All flash devices lost, late, or back after `accept-salvage --force` | 4 cases | Each snapshot read the same or failed. |
| A drain of a 256 MiB extent onto a target that corrupts, is damaged or is killed | 3 cases and a control | Three intact copies |

## The find

A map was rebuilt with `--allow-incomplete` from outdated servers, and a snapshot was taken. When the current servers returned, `map reconcile` took their writes in.
Those were in the snapshot's layers, so it changed and stayed `ready`. The next incremental backup omitted them, passed `backup verify`, and restored old data.
The snapshot also displaced a missed one that had a lock. Each of the three effects showed in one run, and a control without that snapshot passed.

[Three rules](../docs/design/snapshot-creation.md#rebuilds-of-the-map) now prevent it. Variants with a writer, an empty extent, a trimmed extent and a restored etcd found nothing more.

## Outages

The longest request on volumes with one steady writer and on the shared one, on 24 or 32 `nearline` disks with 100 to 150 requests a second of up to 8 MiB, beside the reads of snapshots:

| Event | Count | Longest request (s) |
|---|---|---|
| A server is killed, and returns | 6 | 0.4 to 1.0 |
| A server is paused | 5 | 0.5 to 1.0 |
| A server is cut off, and returns | 3 | 0.6 to 0.8 |
| A rolling restart | 6 | 0.5 to 2.5 |
| A rack loses power, and returns | 4 | 0.5 to 1.3 |
| That rack has both leaders | 6 | 0.6 to 2.5 |
| All servers crash for up to 4 s | 20 | 2.9 to 6.9 |
| A power cut from which a rack, or a server, and an etcd member do not return | 7 | 12.7 to 15.6, from the cut. A volume was read 2.1 to 4.4 s after the last start, and repaired after 6 to 26 s. |

On the two volumes that changed their writer every few seconds, reads took up to 11.5 s in a rolling restart, and `snapshot create` often failed after its 85 s.

## Saturated disks

An earlier tester had seen `min_copies` 1 for two minutes, and reads of 51 s, after a crash of all servers. That depends on the disks' load:

| Disks and load | `min_copies` below 2 (s) | Longest request (s) |
|---|---|---|
| 24, 100 requests a second; 20 crashes of all servers | Up to 6 | 6.9 |
| 24, four times the requests; 10 crashes | Up to 18 | 10.0 |
| 12 or 14 left after a power cut, saturated; 7 cuts | Up to 67 | 60 |
| The same with rings of 5 MiB, before urgent destaging was fixed; 3 cuts | Up to 58 | 268 |

The processors were not the cause: the servers waited 0.03 to 0.16 ms for each time slice. Client reads, the log and destaging took 90% of the busiest disks.
Verification and repair got their [minimum share](../docs/design/io-scheduling.md), and spent nearly all of it in seeks. A copy of 1 to 47 blocks then took 30 to 50 s.

Which requests wait for such a copy is not traced; a verification that a read needs already has the highest priority. A simulation of 16 disks without a drain, write logs
or snapshots had two copies within 10 s, even at 2.2 times the reference load, so no test shows this.

## Migration

`test_cluster_images.py` migrates stored images of formats 1, 2 and 3, each also after a crash during a drain. The images do not record which commit wrote them, and only
b08da44 runs in a test (`test_upgrade.py`), without a drain.

So 896939c, 9d38269 and b08da44 were built, and each wrote two clusters, one with TLS. They were stopped or killed while two disks drained and two volumes were written,
with 6 to 11 extents moving. All six migrated, read back whole, finished their drains, took a snapshot, and passed `fsck` before and after a crash of all servers.
That was on c97e8244; the three with TLS passed again on 789e2e0c.

## Scripts of earlier testers

210 scripts ran on c97e8244: all that show an earlier bug, except those of this release's losses and outages.

| Count | Result |
|---|---|
| 179 | Pass |
| 4 | Pass with `disk fail --force`, or with an `io_timeout` above the 4 s that an open can wait |
| 6 | Send their own frames, and pass once those have the present wire version. Their messages have the layout of 0.2, so a refusal proves less; `test_client_isolation.py`, `test_forged_writes.py` and `test_revocation*.py` cover them. |
| 2 | Show a known issue: the drain of slow, busy disks, and qemu after its gateway's power loss |
| 5 | Need mixed releases, and are obsolete |
| 14 | Do not fit this release, and count as no pass; see below |

| Script | Why it does not fit | The project's test of its fault |
|---|---|---|
| `purge_overflows_journal`, `purge_overflows_absent_server` | The purge now exits 1 | `JournalOverflowTest` |
| `partial_write_undoes_read_write` | The open is refused | `TakeoverRaceTest`, `PartialWriteTest.KeepsWhatAReaderGetsOfAFailedWriteThatOneReplicaHolds` |
| `known_bugs early-release` | A connection through another gateway is now a session that only reads | `test_idle_connection_of_the_writing_session_keeps_ownership`, `test_idle_connection_through_another_gateway_never_writes` |
| `known_bugs false-entry`, `offered_entry_hangs_servers` | The server closes the connection | `test_client_can_offer_only_the_entry_of_another_member` |
| `known_bugs repair-reserve` | Likewise | `test_client_stores_nothing_on_a_full_disk`, of which one case is a known issue |
| `long_vector_exhausts_controller` | Likewise, which may be the right refusal | `test_large_rpc_request_is_refused_before_its_body` |
| `known_recovery_limits undone-rename` | The rename now exits 1 | `test_confirmed_rename_survives_map_loss_while_servers_are_stopped` |
| `purged_volume_returns` | Volume ids are random | `LateDiskTest.PurgedVolumeStaysPurgedAfterALaterPurgeWithTheSameKey` |
| `one_old_member_after_rebuild` | A member of another etcd cluster is refused | `EtcdMemberTest.KeepsDataDirectoryOfAnotherCluster` |
| `rewrite_drops_unknown_fields` | It does not find its key in etcd | `EntryLineageTest.MoveKeepsUnknownFields` |
| `cluster_keys generation-bit` | The rotation now exits 1 | `KeyRingTest.NoBitFlipChangesTheClusterOrTheRankOfAKey` |
| `risk_evidence_is_ignored` | `sim errors` needs etcd | `DyingDiskTest.ErrorsWhileTheControllersAreDownFlagTheDisk` |

## Not checked

- Real power losses and drives, attachments, qemu guests, full clusters and separate machines.
- Whether the read cache hit and whether blocks spilled: both were enabled, and neither was counted.
- From reading the code: a rebuild that takes a later `cluster_time` from returning disks could end a lock early, if that lock was set on the incomplete map.
- During the seconds in which etcd starts after a power cut, a waiting command can fail with the advice to create `force-start`, although the members then start by themselves.
