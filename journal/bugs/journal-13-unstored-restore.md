# A confirmed restore was undone by a loss of the map

**Found by** an independent tester (a model) of recovery and upgrades.

**How it showed.** A rename that succeeded while all storage servers were stopped was undone by the rebuild. A
restore from the trash had the same gap.

**Cause.** The commands returned once etcd had the change.

**Fix.** Each disk reports the first update whose records it has not committed. The commands that change settings,
disks or volumes wait until disks of two servers have committed the change, or of one if no other answers. With none
they report an error after 5 s.

**Test.** tests/integration/test_unstored_change.py.

**Cost and limits.** Each command takes a journal commit and two heartbeats longer (not measured), and heartbeats have
one more tagged field. Servers of 0.2 report only the receipt. Fences, revocations, accepted losses and the groups of
a large cluster [followed later](recovery-27-unstored-commands.md).
