# The check of release 0.4.1

A model that had written none of the fixes ran these checks. Everything is **measured** on one virtual machine with 32 cores, whose load average was up to 220.
The results show correctness, and are no benchmark. [The check of 0.4](release-0.4-check.md) is the previous one.

## Finds

| Find | State |
|---|---|
| [A mirror got a tenth of its volume's limit](bugs/0.4-archive-10-backup-takes-half-of-limit.md) beside a busy writer, and fell behind. It was a regression since 0.4.0. | Fixed |
| [A moderately slow hard disk stalls writes](bugs/0.4-moderately-slow-disk-stalls-writes.md) for 6 to 11 s, as in 0.4.0. | Open |
| [A disk hosts rings before its addition is registered](bugs/0.4-seed-541000812-ring-on-unregistered-disk.md), so a crash then salvages its neighbors. | Open |
| [Concurrent tests of one cluster image reached each other](bugs/0.4-ci-clones-of-an-image.md). | Fixed in the tests |
| The test of a crashed 0.4.0 had usually finished its drain before the crash. | [Fixed](#data-of-earlier-releases) |
| The package's manual linked to the journal and the sources, which it lacks. | The installation replaces those links by their paths, and `test_package.py` checks the rest. |

Three further testers (models) took the core, the connectors and the operator's tools, and two more took the fixes of their finds. They reported 18 bugs, of which five were regressions of the latest fixes.

| Find | State |
|---|---|
| An NVMe target on Linux 6.12 lost acknowledged writes after a pause and a restart of its attachment. | Fixed, apart from [rarer cases](../docs/known-issues.md#lost-data) |
| A mirrored group returned to an old snapshot, or a forced promotion mixed instants or omitted a member (four finds). | Fixed |
| A backup continued a chain that the other site had ended (two). | Fixed |
| A rotation destroyed the map's key after an abandoned upgrade. | Fixed |
| A second rebuild of the map never ended (two). | Fixed, apart from one case that is known from reading |
| A full secondary never recovered, a pull read all holes, and a reader's parallel backup or export failed (four). | Fixed |
| A gateway that had missed a shared volume's fence refused later writers. | Fixed |
| A refused token writes again from its former address. | Open |
| Without controllers, a partly refused write waits. | Open; the cost of a fix |
| A deleted member of a group keeps its mirror's hold (seen once). | Open |

## Recorded histories

On 707e5747, the tester of the core recorded 99 runs with 4.45 million requests, 2,066 faults of the cluster, 2,236 of clients, 288,165 cutovers, 3,194 snapshots and 1,113 migrations.
Nodes were killed, paused, cut off, and restarted with old or empty disks, during drains. No write was lost, no read was wrong, and `min_copies` never fell below 2 during a single fault.

Another tester repeated 40 of those runs on the final code (3076c40c), with other seeds: 1.63 million requests, 648 faults of the cluster, 633 of clients and 210,666 cutovers. Again no write was lost, and no read was wrong.
One run's script did not expect the refusal that its fix introduced, and passed once it did. That tester also found [two more bugs](bugs/0.4-final-tfinal-1-2-open-finds.md), which are open.

The checker of linearizability judged 20 planted histories correctly, and reported over 200 blocks after a rollback of all servers. The checkers of power cuts, snapshots and drains are earlier testers', and were not tested again.
The record covers the promises about data, sessions, snapshots, logs and full clusters. It omits those about placement, speed, scale, monitoring and access. The other testers' loads covered attachments, transfers and upgrades, in part.

## The testers' scripts

These scripts are not part of the repository. Each starts real processes, and shows one bug of 0.2, 0.3 or 0.4.0. They ran on 707e5747.

| Bugs | Scripts | Pass | Show an open bug | No result |
|---|---|---|---|---|
| Order of writes, discarded writes, write logs, crashes, rebuilds | 47 | 46 | 0 | 1 |
| Space, moves, ownership, operations | 84 | 81 | 3 | 0 |
| Overload and scale; those of overload on 7e70d6ae and an idle host | 7 | 7 | 0 | 0 |
| Release 0.3 | 17 | 15 | 0 | 2 |
| Release 0.2 | 204 | 171 | 2 | 31 |

The open bugs were connectors-19, connectors-21, field-8, nbd-10 and the slow disk. Connectors-21 and nbd-10 have been fixed since, and their scripts pass on 357e4fff.

Eleven scripts without a result passed after a change of their set-up:

| Scripts | Change |
|---|---|
| `stale_controller accept-loss`, `disk_addition temporary-file`, `replugged_disk_refused_as_copy` | `disk fail --force` |
| `known_recovery_limits lost-stripes`, `incomplete_recovery returning-disks` | They accept the exit status 1 of a creation in a full record space. |
| `hung_device_blocks_thread`, in two modes | The present wording of a log line |
| `revoke_misses_certificate_of_old_version` | A build of 896939c as its earlier program |
| `exit_with_open_client` | An `io_timeout` above the 4 s that an open can wait |
| `wrong_reads_discard_last_copy --mode batch` | `volume set-class`. The volume now gets the class of its three faulty disks, so their drain had no target, and the fault hit the script's final reads. |
| `descriptor_shortage_blocks_rejoin` | It waits for longer than 15 s, which is what the detection takes in 0.4.0 too. It failed once, and passed twice without that. |

The others count as no pass:

| Scripts | Why | The project's test of the fault |
|---|---|---|
| `snapshot_records_block_server_start` | Its disks of 64 MiB cannot record 12,800 volumes, so a creation now fails. With 16 GiB, the fifth of 19 snapshots was refused for record space. | `LargeRecordTest` |
| `refused_write_survives_on_salvaged_disk` | Its set-up fails, as it did in 0.4.0. | `DiscardedWriteTest.WriteOnlyOnASalvagedDiskIsDiscardedByABallot` |
| `emulated_drives replug` | It drains a disk that has no target of its class. | `test_zoned_drive_is_refused_and_replugged_drive_returns` |
| Twelve that [did not fit 0.4.0](release-0.4-check.md#scripts-of-earlier-testers) | The same reasons | Those named there, which all still exist |
| `invented_extent`, in two modes, and `fenced_client_writes_without_generation` | They send frames of an earlier wire format. | `test_client_isolation.py`, `test_forged_writes.py` |
| Five of mixed releases before 0.4 | Those releases do not run beside this one. | `test_upgrade.py`, `test_cluster_images.py` |

`offered_entry_hangs_servers` and `long_vector_exhausts_controller` count as passed, but send such frames too. They prove little, and the same table names their tests.

## Seeds, Spin and planted bugs

These results are **simulated**, and come from another model, which also changed the scenario. 4,000 seeds ran on 707e5747, 12,000 on 9a10c4d8 and 4,000 on b39b5fd6: 30 million requests in 22,000 CPU seconds.
Each commit had its own seeds, from the number below, or from that plus one to four million. No run lost a write, gave a wrong answer, crashed or leaked space.

| Seeds from | Count | A write exceeded 0.3 s | Failed |
|---|---|---|---|
| 40,000,000 | 8,000 | 9 | 1 |
| 140,000,000: returning disks | 1,000 | 0 | 1 |
| 260,000,000: size limits | 200 | 0 | 0 |
| 540,000,000 and 640,000,000: write log | 5,200 | 44 | 4 |
| 790,000,000 and 890,000,000: flash | 3,800 | 22 | 1 |
| 1,040,000,000, 1,260,000,000, 1,540,000,000 and 1,790,000,000: long outages | 1,800 | 10 | 2 |

| Seeds | Failure | State |
|---|---|---|
| 541000812 | No recovery: [a disk hosted rings before its addition was registered](bugs/0.4-seed-541000812-ring-on-unregistered-disk.md). | **Open**, and new |
| 543000367, 544000331, 790000307 | Over 32 [write timeouts in a burst](bugs/journal-7-write-timeout-in-burst.md). Their traces were not read. | **Open** |
| 541000739 | [`fsck` counted two copies](bugs/0.4-tclients-fsck-counts-two-copies.md) of a hole. | Fixed |
| 40000818, 140000093 | The scenario's fill did not accept a documented `EIO`. | [Fixed in the scenario](tests-changed-with-the-fixes-of-0.4.md#races-between-controllers-and-a-saturated-host) |
| 1261000003, 1261000007 | The initial snapshots used up the run's time. | The same |

**Spin.** All 357 searches of `spec/check.sh` had their expected outcome on b39b5fd6. Those of `--deep` were not run.

**Planted bugs.** All 315 ran on 707e5747, with [the faster method of 0.4](simulation-of-0.4.md#290-planted-bugs). Six were not detected, although no rule was missing from the product. Later fixes had hidden five, and the sixth failed only by an unrelated timeout.
[Their tests or patterns were changed](tests-changed-with-the-fixes-of-0.4.md#races-between-controllers-and-a-saturated-host). On b39b5fd6, 78 of the then 318 ran, and all were detected: those six, the new and changed ones, and those with a directed test whose `.cc` file had changed.

| Loss | Planted bug | First found by |
|---|---|---|
| snapshots-1 | `layer_change_repeats_unchanged_versions` | Seed 250000005 |
| core-2 | `returning_disk_revives_discarded_write` | Seed 125000000 |
| procedures-1 | `merged_holder_shares_set_with_outdated_members` | Case 32 of the seeded `SuccessiveRecoveryTest`, because `simulate` rebuilds no map |

## Data of earlier releases

| Release | The project's test, with a move in progress | Further check |
|---|---|---|
| 0.1.2 (896939c), 0.2.0 (9d38269), 0.3.0 (b08da44) | `test_cluster_images.py`, on images of a crash during a drain and a takeover. It asserts an active move before the upgrade. | The images do not record their commit, so each commit was built and wrote a new one. All three migrated, read back whole, finished their drains, and passed `fsck` before and after a further crash. |
| 0.4.0 (5fb9a57c) | `test_rolling_upgrade.py` builds that commit. One test replaces its processes during continuous drains, and one kills them all. | The second had no disk left to drain in five of six runs. It now pauses an open move, and logs writes before the crash. |

No process compares release numbers. Only the format versions decide, and they stay at 4.

## Commands of the README, and the package

In a fresh clone of 93659eb5, on a machine that had the Debian packages and a compiler cache, `./demo.sh`, `./test.sh` (431 s) and `./package.sh` passed. The first and the last passed again on 0485e8ed.
Unpacked outside the checkout, and with an empty environment, the package's `evac-demo` drained a disk under load and verified every block. Its systemd units were checked, but not started.

## The web page and the manual

- [The nine faults of the web page](bugs/0.4-dashboard-1-9-misleading-reports.md) were compared with their fixes and tests, and not repeated by hand. One part is a known issue: a slow added disk is not named.
- A tester's eleven errors of the manual are corrected. Those with a command on a local cluster were run again: a volume of 4 TiB, the drain of the first steps, `certificates issue`, and `backup verify` of a manifest.
  The first steps still name `disk-1`, which is a flash device in a cluster with `--flash-size`; they create none.
- Since 0.4.0, the product has gained no run of six or more duplicated lines, apart from lists of constants and declarations. Eight pairs of tests repeat six to nine lines of set-up.
