# Review of the tests that changed since release 0.2

An independent reviewer (a model) read every changed or deleted line of the tests, the Spin model and `test.sh` from 9d38269 to
b565e31, and the later changes to the assertions of tests that were added in between. Figures are from one run each.

## Weaker, and now restored

| Test | Change | Now |
|---|---|---|
| `SuccessiveRecoveryTest` | Seeds 55, 184 and 268 failed, and 300 seeds became 50. The fix restored 60. | All 300 run and pass. Sanitizer builds run 60. |
| `test_confirmed_growth_survives_map_loss_while_servers_are_stopped` | Replaced with a drain. It was wrong, because a growth without servers waits for two minutes and commits nothing, but no test covered that command any more. | `GrowthSurvivesAMapLoss`, which fails without the wait for the disks |
| The simulation (journal-23) | No long requests after the faults at an `io_timeout` of 0.3 s | Every seed has them. A write's timeout is an expected failure, after which the seed must pass without them. |
| The planted bug `recovery_accepts_torn_block` | Deleted, because the simulation writes no armed slots. An upgrade still reads them. | `ArmedSlotTest.TornWriteLeavesPreviousVersion`, which fails with that substitution |
| `OvertakingTest`, `RepairOnFullLinks…` | A concurrent fill kept the scrubbers out of the measurement | The sequential fill is back, and passes. |

## Weaker, with the original target as an expected failure

| Test | Change |
|---|---|
| scheduling_test.cc | [Most limits](bugs/journal-28-repeated-fsck-and-loosened-limits.md), since writes wait for a commit. The first also stands for the counts of one request in `JournalTest` and `VolatileCopyTest`. |
| `OvertakingTest` | The median of five runs, with 2 s instead of 1 s and 16 extents instead of 20 on the faster link. One expected failure covers the time and the count of every run. |
| `ExtentEvidenceTest` | The original check holds in format 3. In format 2, refusals beside an outdated copy are the expected failure, which this review restored. |
| `--expect-timeout` | Excuses one kind of failure in the listed seeds, of which CI needed none at this review. Their histories are still checked, but not their final state. |
| `FullReplicaTest.ServesAcknowledgedBlocksAfterAllServersRestart`, test_restart_after_refusals.py | The original check applies to a restart, in `ContinuousFullReplicaTest`. For a power loss, the integration test has the expected failure. |
| `ServesSavedWriteAfterRollback…` | Marks the offline member as failed, because the former timeout gave a wrong answer. test_restart_beside_outage.py has the wait as an expected failure. |

## As strict, or stricter

| Test | Why |
|---|---|
| test_client_isolation.py, `ClientShareTest` | The share is checked to the slot in virtual time. The refusal at 65 requests instead of 33 follows the new queue. |
| test_disk_faults.py, test_bad_sectors.py, test_damage.py | Every `fsck` report is checked. The corruption test has the same assertions. |
| `CopyWindowTest` | 90% of the link again, instead of 50% |
| `RandomRecoveryTest` | `--allow-incomplete` only after a refusal with destroyed disks of three servers. Every block must still be readable and right. |
| journal-24, journal-26, journal-27 | Exemptions were removed or narrowed, and long outages added. A double loss stays exempt, and is a known issue. The read inversions of one quick Spin search are checked only by a deep one, outside CI. |
| journal-25, journal-28 | The last `fsck` may repair no metadata. In 1,000 seeds the first did so twice, both beside injected corruption. The stall bounds still exclude a client that saturates its thread. |
| `ReplicaRulesTest`, `RangeTest`, `OwnershipTest`, `MapRecoveryTest`, `SynchronizationTest`, test_rolling_upgrade.py | They expect a new error or operator's step, with the same checks of the data. |
| `ReadBackTest`, `BlockedMoveTest`, `TcpTest` | They follow changed rules: an intact copy on each member after a cutover, former holders, and an owner that outlasts an outage of 60 s. |
| The other planted bugs | They follow the source. |

## Changes of the environment

No assertion changed with these.

| Change | Coverage that is lost |
|---|---|
| The integration tests' clusters are on tmpfs | They meet no real file system's alignment or flush. The unit tests and test_block_devices.py still do. |
| Tests with a guest wait up to 900 s instead of 120 or 400 | None; no promise bounds these times. |
| ThreadSanitizer omits the scripted simulations | None; they have one thread. |

## From b565e31 to 024b7cb

A second independent reviewer (a model) read the 27 changed or deleted lines of `tests/`, `harness/` and `test.sh`, and the fixture of c9dad36.

| Test | Change | Verdict |
|---|---|---|
| test_gateway_memory_exhaustion.py | The read's timeout rose from 5 to 60 s with the fix. | **Weaker, and restored.** Without the budget for first writes it still failed, but it accepted a stall of a minute. The read takes 34 to 59 ms on a loaded machine (three runs). |
| `test_emptied_controller_runs_no_command_before_a_server_reports` | Another message | As strict. It requires the same exit status, and now the counts of servers. |
| `WaitsForSoleCopyWhoseServerCrashesAfterReconciliation` | Its set-up passes `allows_incomplete`. | As strict. Here the flag only skips the refusal, after the plan is made. `RebuildWaitsIfOneServerAloneHasTheRecordOfAVolume` requires that refusal. |
| installed_fleet.py | Waits for three controllers | As strict. No assertion changed, but no test of the fleet now meets a controller's first start. |
| `simulate` | Repeats a seed after a write's timeout | Stricter. The repetition equals the former run, the first history is checked too, and seed 313 lost its exemption. Nothing bounds the number of repetitions. |
| test_etcd_listener.py | Lists only established connections | Stricter |
| role_methods.py | Two more methods | No role gained a former method. |
| test_diverged_maps.py, `MemoryVolume` | A shared set-up, and a settable result | The same steps and defaults |
| `CopyPriorityTest`, `SuccessiveRecoveryTest`, `ExtentEvidenceTest` | The restorations above | Stricter |

## From 024b7cb to b86761d

A third independent reviewer (a model) read the changed or deleted lines of the remaining files of `tests/`, `harness/` and `spec/`, and the set-up that 129ae12,
33a23cb and 382363a added. It did not rerun the deleted scripts of fixed bugs.

| Test | Change | Verdict |
|---|---|---|
| `NeverMixesTwoVolumesThatARollbackGaveOneId` | Marks the absent disks as failed (382363a) | **Weaker, and restored.** Half of the servers need that step, but the returning disks were no longer merely offline. A case with seven servers omits it. |
| `OpenFencesNoWriterOfARunningProcess` | Deleted with the fence at an open (e82b489) | **Weaker, and restored** as `OwnersOpenThroughAnotherGatewayFencesNoWriter`. Its successor has only one gateway. |
| `assert_three_copies` | Checks the status that was `ok` instead of a second one (33a23cb) | **Weaker, and partly restored.** The second sample was wrong, because controllers lag behind each other. Without it, a lasting relapse passed, so `status` must now show three copies after `fsck` too. A brief relapse goes unnoticed. |
| `FormerWriterOfTheSameGatewayRefusesNoReconnection`, `FirstWriteSettlesNoEarlierReadWhileAMemberIsDown` | One check each is an expected failure (e82b489) | Weaker. They had passed only with an option that no program set, and both bugs are known issues. |
| `WriteThatALaggingReplicaStoresIsDiscardedBeforeItIsRefused` | Delays two members until the query for a fence has timed out | As strict. It still requires that the replica stores the write, and it fails if the writer refuses without a settlement. |
| `ReplicasThatLagBehindTheFenceDoNotConfirmARefusal` | Pauses the controllers instead of stopping them | As strict. It fails if the writer ignores the settlement's generation, which was its bug. |
| `FenceNamesServersThatCanStillAcknowledgeAWrite` | Expects an error while one server stores the fence (382363a) | As strict. The controller returns that error only if the list of servers is empty, which was the former check. |
| `DiskFailsIfTheMapHasAnotherVolumeWithItsId` | Marks the absent disks as failed (129ae12) | As strict. It checks the other three disks. |
| test_diverged_maps.py, `MissedHistoryOfFormat2IsNotFreed`, test_read_stability.py, test_disk_faults.py | Expected failures were removed or narrowed, and checks added | Stricter |
| check_planted_bugs.py | 1,000 seeds instead of 20,000, and a timeout at 0.3 s is no catch | Stricter. The bugs that now name a directed test are no longer required of the random seeds. |
| `ContinuityTest`, `BadSectorTest`, `FlaggedTargetTest`, the Spin macros | Shared set-up | No assertion changed. |

## Restored after b86761d

By a developer (a model) of drains.

| Check | Now |
|---|---|
| `assert_three_copies` | A second status must show three copies again, without a retry. It comes from the controller that reported `ok`, since another can be a heartbeat behind. Every running controller must reach three copies after `fsck`; one sufficed before. |
| `repeat_growth` | No sleep. It had hidden [a bug](bugs/reconcile-returns-before-confirmation.md). |

## Restored with the write log

An independent tester (a model) found these. They were restored by a developer (a model) of the log.

| Check | Had become | Now |
|---|---|---|
| `swap_disks` | One of the two servers stopped its log first. | Both crash. That found a [ring without room](write-log.md#a-ring-that-waits-for-a-dead-disk). |
| The limit of 8 frames | Raised to 1,024 at an `io_timeout` of 0.3 s | It applies at every timeout. |
| Exemptions after a fault of a host | All disks of its server | Only a disk that opens bound to that host |
| The waits for a ring and for a disk | An hour | The first is that of production for a host that hangs, and the second no longer exists. |
| `HungDiskNeitherPinsRingNorLosesItsFrames` | 800 of 999 writes were logged. | All are. |
| `RejoinBeforeUpgradeTest` | Lost its variant with a version floor | It has it for both old formats. |
| `DrainDoesNotSpreadAWriteThatOnlyOneReplicaHolds` | Inverted, because a synchronization now copies an undecided write | Not restorable for a write of unknown outcome, which may take effect. `DrainAfterRefusalTest` requires the former result for a write that was refused, with a drain of each member. `DrainAfterDecisionTest` does so for one that a read has discarded. |
| Two dead disks that form a short set | One returned at once. | Both stay dead until the faults have ended, and the status must be critical. If the third member has the same versions and the run has no snapshots, the operator accepts the loss, no disk returns, and every check applies. Otherwise one returns, because the loss could undo a read. |
| `--expect-timeout` | It excused a write's timeout at 2 s and 30 s too, for seed 500000111. | Only at 0.3 s. That seed showed [two faults](bugs/seed-500000111-doubtful-reads-delay-writes.md). |
