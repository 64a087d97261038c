# `--full` of an earlier snapshot started no new chain

**Found by** an independent tester (a model), on real processes.

**Symptom.** With a chain from s2, `backup create --full` of s1 gave no warning, and the next backup continued s2. Deleting the former chain, as the guide says, destroyed it.

**Cause.** The order of the snapshots decided which of two full backups had ended the other's chain.

**Fix.** A full backup records a `chain_generation`, which `--full` raises above all others in the directory. The order of the snapshots decides only between equal generations,
so a backup that is full for lack of a base does not end a later chain. The time of writing would have served too, but the clocks of hosts that share a directory can differ.
Such a backup takes the highest generation of its own volume. It first took that of the directory, and a tester found that repairing an old backup then ended the current chain.

**Test.** `test_repair_of_a_former_backup_ends_no_chain_in_a_shared_directory`, `FullBackupOfAnEarlierSnapshotEndsTheFormerChain` and `test_full_backup_of_an_earlier_snapshot_starts_a_new_chain`.

## After a switch of sites

Another tester (a model) ran `--full` at the second site, and switched back after that snapshot had expired. The next backup continued the former chain, as in release 0.4, because a volume and its mirror have different creation ids.
A volume whose mirror role has ever changed now also counts the full backups with its name. Recording the peer's id was rejected: a promotion forgets it, and existing manifests lack it.
The cost is that two unrelated, promoted volumes with one name and directory make only full backups. The test is `test_full_backup_at_the_other_site_ends_the_chain`.
