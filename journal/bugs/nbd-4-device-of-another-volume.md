# `volume attach` printed the device of another volume (nbd-4)

**Found by** an independent tester (a model) of NBD.

**How it showed.** With `scans` attached, `attach scans` for a second cluster, or for a new volume of
that name, exited 0 and printed the existing device. The documented next step is `mkfs`.

**Cause.** The command found the device by its name and did not contact the cluster.

**Fix.** `attach` resolves the name and compares the result with the device's backend string, both before
it changes anything and before it prints. At format 3, that string holds the cluster's id and the
volume's UUID. The kernel keeps it exactly as long as the device, which a state file would not.

**Tests.** `test_device_is_bound_to_one_volume` and `DeviceIdentityTest`.

**Cost.** `attach` and `attach --restart` need a controller even if the device exists.
