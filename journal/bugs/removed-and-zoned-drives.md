# A replugged drive was refused, and a zoned one accepted

**Found by** an independent tester (a model) that compared the code with Linux, in an emulated machine.

**Symptom.** An NVMe drive that left the PCI bus never became `failed`, and after its return `disk add` refused it as a copy of itself. A host-managed SMR drive
was formatted, and blocked the first drain to it.

**Cause.** The device was dead only after `ENODEV` or a similar error. The kernel instead sets the size of a removed device to zero, so requests end like those beyond
the end of a file. Nothing read `queue/zoned`.

**Fix.** The server reads the device's size after each error and with each health report, which also covers an idle disk. Zero means dead. Discovery and formatting refuse
host-managed zones. A zoned disk that an earlier release has formatted still opens, so that it can be drained.

**Test.** `test_zoned_drive_is_refused_and_replugged_drive_returns`.

**Cost.** One `ioctl` for each health report of a block device.

## An interrupted addition could not be repeated

**Symptom.** That test once waited in vain for `disk add` to succeed. Pausing the guest for 6 s during the command reproduced it.

**Cause.** The command lost its connection, but the server completed the addition. Each repetition then waited for the server's own lock on the device, and
reported that it was in use or did not answer. The first suspect was the late opening of a replugged drive, but a delay of 8 s there changed nothing.

**Fix.** If the lock is held and the server serves a disk at that path, `disk add` returns its id. The server still tries the device first, because the path can hold another one by now.

**Test.** `ARepeatedAdditionReturnsTheServedDisk`.
