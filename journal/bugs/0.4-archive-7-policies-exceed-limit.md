# Policies together exceeded the limit of snapshots

**Found by** two independent testers (models), on real processes.

**Symptom.** `--every 1h --keep 8d` and `--every 1d --keep 90d` were accepted. At 256 snapshots, all scheduled ones failed.

**Cause.** Each policy was checked alone.

**Fix.** The sum of a volume's policies is checked, including those of its group. A change that does not raise an excessive sum is accepted, so that policies of 0.4 can be shortened one by one.

**Test.** `test_policies_of_a_volume_share_the_maximum_of_snapshots`.
