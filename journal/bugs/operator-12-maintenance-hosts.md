# `maintenance start` overlooked etcd on a machine without working disks

- **Found by** an independent tester (a model) of the operator's commands.
- **Symptom.** The command called a rack safe to stop, and etcd lost its quorum.
- **Cause.** The hosts of a target came only from its working disks.
- **Fix.** A failed or removed disk also names its host, unless that host has a working disk, which then decides.
- **Test.** `test_machine_without_working_disks_still_counts` in `tests/integration/test_maintenance.py`.
