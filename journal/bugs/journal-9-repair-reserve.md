# A client can fill the repair reserve

**Found by** the developers, as a documented limit; an independent tester (a model) of the control plane reproduced it.

**Symptom.** In a full cluster, a client stored further blocks by marking its writes as write-backs.

**Cause.** Write-backs had the space class of repairs.

**Fix.** A write-back to a member of `current` has [the clients' limit](engine-11-reads-spread-refused-writes.md).
Only storage servers may send `repair_block`, since clients no longer write back themselves.
**Still open:** a client can store a block on the members that have room, and ask for its resolution. Reads
need that for a version which they cannot avoid, and the replica does not check that this is one.

Two further fixes were rejected on paper:

| Option | Flaw |
|---|---|
| The full replica asks the other members, and refuses a version that a read can avoid | A reader that cannot reach one member cannot avoid it, and the replica cannot tell that reader from one that lies. Its read would hang. |
| Repairs and ballots for clients may take only half of the reserve | Reads of refused blocks hang sooner in an outage. A client can still have a member replaced, and a new member stores its writes in the reserve. |

**Test.** `test_client_stores_nothing_on_a_full_disk`; its case `resolve_block` is expected to fail.

**Cost.** A second round for a read whose write-back is refused.
