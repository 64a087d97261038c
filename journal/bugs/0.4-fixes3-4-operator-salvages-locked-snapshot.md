# An operator's `accept-salvage` damaged a locked snapshot (fixes3-4)

**Found by** an independent tester (a model) of the fix of [tenants-1](0.4-tenants-1-operator-destroys-locked-snapshot.md).

**Symptom.** All three disks of an extent returned as earlier images. An `operator` certificate accepted the salvage, and the locked snapshot became `damaged`.

**Cause.** The command goes to a storage server, which records the losses under its own role. No controller saw the operator.

**Fix.** For any sender but a controller, the server first submits the losses of all volumes in one `check_salvage`. The controller refuses them if they would change a volume with a locked snapshot.
A flag in `record_salvage` would have damaged the other volumes before the refusal, and a controller of 0.4 would have ignored it.

`disk accept-block-loss` has no such check. It gives up only blocks that their disk cannot read, which no certificate can cause.

**Test.** `test_only_a_controller_accepts_the_salvage_of_a_locked_snapshot`.

**Cost.** One request. The `controller` role may now send `accept_salvage`.
