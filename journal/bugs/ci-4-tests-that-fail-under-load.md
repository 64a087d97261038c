# Tests that failed on a loaded machine

**Found by** CI and a developer (a model).

| Test | Cause | Fix |
|---|---|---|
| `test_paused_evacuation_holds_planned_moves_but_not_writes_or_repair` | The machine's drive, which the sanitizers' builds share, stalled. Four of 12 disks were rightly judged slow, and a slow flagged disk is repaired even in a pause. Any test could meet that fault. | `test.sh` keeps the clusters on tmpfs. The test is unchanged. |
| `test_mounts_once_the_cluster_returns_and_unmounts_before_the_network_stops` | CI's output was cut off before this failure. At a load of 130 on 32 cores, it failed 4 of 4 runs while it polled for a state of systemd that lasts 5 s, for at most 120 s. | It reads the count of restarts, and waits as long as the guest may run. |
| `test_databases_survive_an_upgrade_a_storm_kills_and_an_outage` | The cluster's watchdog of 400 s ended before the emulated guest's of 900 s. | A test with a guest has the guest's limit. No assertion depends on it. |
| The same test | At a load of 100, a command in the emulated guest exceeded its own timeout of 10 s. | The cluster tests run last, after the background builds and clang-tidy. |
| `test_machine_without_working_disks_still_counts` | Its fleet was used before the last controller had loaded the map. | The fixture waits for all three. |
| `test_dead_processes_are_named_until_they_return_or_are_forgotten` | A bug of the product: a server's first report told a returned controller that it was down, so `status` showed `controller_down` for another second. | A report lists its receiver as reachable, and is repeated at once if another controller returned meanwhile. `ProcessReporterTest` shows it. |
| `test_block_without_an_intact_copy_fails_reads_and_fsck_until_rewritten` | `assert_three_copies` waited for `health=ok` and then asked a random controller again. Each controller gets its own heartbeats, every 200 ms, so one can lag behind another: `min_copies` fell from 3 in 2 of 24 sampled repairs. | It checks the status that was `ok`, followed by the same `fsck`. The test also waits until `status` reports the damage. |
| `CommitsOnlyIfAllConditionsHold` | Once under TSan, etcd had one revision more than the test had committed. By reading, a hedged duplicate of the key's creation arrived after its deletion; that was not reproduced. | A bug of the store, which now [excludes that duplicate](etcd-1-duplicate-creation.md). |
| `test_dead_processes_are_named_until_they_return_or_are_forgotten`, again | `cluster up` returns once most servers reach a restarted controller. The third can still await its next attempt, so `status` rightly showed the `info` check `controller_unreached`, in 1 of 12 runs. | Only that check may be present at first, and it must end. |
| Guests with Linux 6.12 | One panicked during its boot with `Oops: int3`, before any program of the project ran. The probable cause is qemu's parallel emulation of two CPUs while the kernel patches its code. | One thread emulates both CPUs of those guests. The panic was too rare to verify that. |
