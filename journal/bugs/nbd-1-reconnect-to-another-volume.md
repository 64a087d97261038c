# qemu reconnected to another volume and overwrote it (nbd-1)

**Found by** an independent tester (a model) of NBD.

**How it showed.** qemu had `scans` open with the options of `volume uri`. The name went to another
volume, the gateway restarted, and qemu read and wrote that volume.

**Cause.** The export name was the volume's name, and a gateway cannot tell a reconnection from a
new connection.

**Fix.** An export can be `NAME@UUID`, and `volume uri` prints that form for every program, because
the default URI is also meant for qemu. The UUID combines the cluster's id with the volume's id and
creation id, so no record needs a new field, and volumes of earlier releases have one.

**Tests.** `tests/integration/test_export_identity.py` and `VolumeNameTest.UuidSelectsOneCreation`.

**Cost.** A saved URI stops working when its volume is replaced. Gateways of earlier releases do not
know the form, so it is printed only after the upgrade has finished. The forms for qemu need a
controller. A client with a plain name still reaches whichever volume has it.
