# A target without the cluster kept the floating address (connectors-14)

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** The active iSCSI machine lost only the cluster. After the failover both machines answered ARP, and 4 to 6 of 10 new sessions could not read.

**Cause.** The machine dropped the address only for `NAME.fenced`, which needs a controller's response.

**Fix.** It keeps the address only while its attachment updates `NAME.confirmed`. [The options](../running-writers.md).

**Test.** `RunningWriterTest.ControllersOrReplicasConfirm*` and `ReplicasRevealAFence*`; `test_target_keeps_its_address_only_with_confirmations`.

**Cost.** In an outage of all controllers and two members of the first extent, initiators lose their connections instead of waiting for replies.
