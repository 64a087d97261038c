# A standby target took the address without the ownership (connectors-9)

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** After a refused attempt and a manual `volume attach`, the standby exported that device and announced the floating address.

**Cause.** `attach --own` claimed only for a new device. The refused attempt left the state file, which disables the guard against foreign devices.

**Fix.** `--own` fails unless an existing device is the unreleased writer. `stop` removes the state file unless a supervisor can still create the device.

**Test.** `test_own_and_the_fence_file_follow_the_ownership`, and `test_refused_target_keeps_no_state`.

**Cost.** One more lookup in `attach --own`.
