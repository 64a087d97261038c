# A client can fill the repair reserve

**Found by** the developers, as a documented limit; an independent tester (a model) of the control plane reproduced it.

**Symptom.** In a full cluster, a client stored further blocks by marking its writes as write-backs.

**Cause.** Write-backs had the space class of repairs.

**Fix.** A write-back to a member of `current` has [the clients' limit](engine-11-reads-spread-refused-writes.md).
**Still open:** a client can store a block on a member that has room, and ask a full one to repair or settle it. Reads
need that for a version which they cannot avoid, and the replica does not check that this is one.

**Test.** `test_client_stores_nothing_on_a_full_disk`; its case `repair_block` is expected to fail.

**Cost.** A second round for a read whose write-back is refused.
