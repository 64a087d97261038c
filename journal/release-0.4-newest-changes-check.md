# Check of the last changes of release 0.4

An independent check of the product commits and changed tests from `298f747a` to `789e2e0c`. All results are measured on unchanged programs, as separate
processes on one busy machine. A power loss is a `SIGKILL` that also erases the continuity files, so no drive cache was lost.

## Bug found

A ready snapshot changed. Two members of an extent had lost their journals, and the third was intact but offline. `evac disk accept-salvage` succeeded, which undid a trim.
A snapshot taken then read the old data, and read zeros once the third member had returned. The acceptance marks only the snapshots that exist,
and the absent member stays in the entry.

| The third member is | Before `53f4741a` | Since |
|---|---|---|
| Offline | The snapshot changes. With spare servers, a repair can remove that member first. | The command is refused, and the snapshot reads the same (3 and 6 servers). |
| Marked with `disk fail`, and added again later | The snapshot changes (3 and 6 servers). | A [known issue](../docs/known-issues.md#wrong-answers) |
| Back before the command (control) | Correct | Not repeated |

## What passed

| Subject | Method | Result |
|---|---|---|
| Read-back during the copy | 22 drains of 384 MiB. A script damaged or erased slots in the target's file: of copied blocks, of blocks that a client overwrote after their pass, and of every repeated copy. Some drains also had a kill of the target, a source or the leader, a pause, or a snapshot. After each cutover, the script compared the new member's file with the volume. | In 18 drains the new member had every block intact. The other four are below. |
| Crash in an urgent destaging round | 47 rounds, with logs on flash and on hard disks. All disks hung for 4.5 s with about 720 logged blocks, and all servers were killed up to 0.4 s later. | Every acknowledged write was read back. |
| Damaged acknowledged writes | In 15 of those rounds, every frame and slot of about nine recent writes was damaged on two or three servers. | Two servers: the written data. Three servers: an error. No read returned an older version. |
| Histories under faults | Five runs with 81,658 requests, 249 faults, 3,813 cutovers and 164 snapshots. Faults: kills, pauses, partitions, power losses, hung disks and disk errors. Three runs used TLS, one had 240 shards, and two had extents of 128 or 256 MiB. | No violation of linearizability or fencing. Snapshots, backups and clones read the same. |
| `min_copies` | Two members killed, in eight settings: also with etcd down or paused, the leader killed or paused, and the followers cut off from a third server. | The status was `critical` within 1.1 s. |
| Order of TLS handshakes | 40 commands waited at paused controllers, among up to 600 closed or idle connections. | All succeeded within 0.1 s of the resumption. |

Only the last history run used `789e2e0c`. The other runs used the build of their time, from `6c91b166` on, and some a branch shortly before its merge.

The four other drains:

- One damaged a slot after the cutover, and the check failed as it should.
- Two damaged a slot of the first pass near the end of the copy. On a hard disk, the cutover did not notice it, which shows that the early passes ran.
  Damage between a block's pass and the cutover is thus left to the scrubber. On an SSD, the move took another target.
- In one, on an SSD, two repeated copies were damaged at the cutover. The script could have damaged them after their read-back. With a delay on the target, three repetitions passed.

Some crash rounds copied blocks after the restart, which could have hidden a loss on one disk. Twelve rounds therefore attributed each copy, and found only moves
and repairs of the damaged blocks.

The other checks can fail too. The history checker reported its 31 planted histories as expected and 34 altered reads, and agreed with an exhaustive search on 2,000 random histories.
The crash rounds reported 248 wrong reads after a planted rollback of all servers.

## Changed tests

| Change | Assessment |
|---|---|
| `test_repair_reserve.py` required a second successful write before it failed | Weaker. Restored in `109c4e0a`. |
| Seed 750000016 became an expected timeout, and 500000111 ceased to be one | The same known issue, on another seed |
| The planted bug `lost_log_is_not_salvaged` now covers only a missing ring | No planted bug covers `has_damaged_ring`. |
| Two new tests in `spill_test.cc` lost a bound of 300 ms and a comparison of all blocks | They assert less, but had passed without their fixes before. |
| `harness/image.py` fills the disks without a disk model | The storm benchmark starts without spilled blocks. No assertion changed. |
| All others | As strict as before |

## Not checked

- Whether the run with 240 shards made a controller omit updates. Nothing reports that.
- Over 256 concurrent opens, the bound on pings, and the cap on the copy window's idle time, beyond reading their code.
- Zeroings after a rebuild, merges of missed writes, repeated imports and the salvage's bad sectors, beyond reading their code.
- An outdated clone of a disk that is accepted as moved. By the code, its snapshots are not marked as damaged.
- The heartbeats on connection threads under ThreadSanitizer.
