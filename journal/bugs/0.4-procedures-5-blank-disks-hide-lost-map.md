# Blank disks hid a lost map

**Found by** an independent tester (a model), on real processes. It was suspected before (J27).

**Symptom.** etcd is lost, and four blank disks run beside three with data. `health` was `ok`, `fsck` and `map reconcile` exited 0 with no volume, and a new volume with the former name read zeros.

**Cause.** The map counted as lost only if the disks of another cluster were at least as many as its own.

**Fix.** A map that has never had a volume is lost if any disk belongs to another cluster. `map reconcile` adopts that cluster only with three such disks, or as many as the map has,
so a new cluster with one used disk recovers by unplugging it.

**Tests.** `BlankMajorityTest`.

**Cost.** A new cluster creates no volume while a server holds a disk of another cluster. Servers cannot tell whether such a disk has data without its keys, so an empty one counts too.
