# The flash devices of retired servers kept the map unconfirmed (procedures-6, field-1)

**Found by** two independent testers (models), of the procedures and of use in the field.

**Symptom.** Three servers were drained, removed and stopped as the runbook said. Their flash devices stayed in the map, and no check named them.
After a restart of all controllers no volume opened, and after a loss of etcd `map reconcile` waited for them.

**Cause.** A device without extents counted as a disk where the cluster waits, and as none where it reports.

**Fix.** Only data disks count as silent in a confirmation, as unreconciled, or as holders of a record. A rebuild awaits a flash device only beside a missing data disk of its server,
which can need it to open. The check `flash_unused` names a device that has outlasted its server's disks, and the runbook removes it.

**Rejected.** Removing the device with the server's last disk would not help a cluster that is already in this state, and would surprise an operator who replaces all disks.

**Test.** `test_map_does_not_wait_for_flash_devices_of_retired_servers`.

**Cost.** None known.
