# Runs of qemu with equal generation limits shared one record (connectors-2)

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** After a reconnection, qemu wrote although a delayed write had changed its read, if another qemu had exited or crashed. A new qemu
  got a false `EPERM` after one that had only read.
- **Cause.** The [fix of closes-4](closes-4-reconnect-forgets-changed-read.md) identified a host's cache by its limit, which is the same between two takeovers.
- **Fix.** Each printed export name and each attached device has a random `HostCacheId`.
- **Test.** `GatewayRestartTest.HostsWithEqualLimitsHaveTheirOwnRecords`, which fails without the ids, and `test_each_export_name_for_qemu_is_unique`.
- **Cost.** A longer export name and backend string. Each run that ends uncleanly now takes one of the eight records of its volume.
