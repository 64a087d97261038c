# A member that its peers could not reach blocked a repair

**Found by** an independent tester (a model) of drains and repairs.

**Symptom.** A firewall cut one storage server from the others, and a disk of another server died. Their 14 common extents
stayed at two copies, and `server_unreachable` named one healthy target after another.

**Cause.** A synchronization needs the tables of both remaining members, because the cut one is online and can hold a write that a
read has returned. No target could ask it.

**Fix.** In a move, a shard has a controller forward its table request to an online member that it cannot reach. The request and
the quorum rules are unchanged. Blocks are copied from reachable members first.

**Test.** `DyingDiskTest.RepairEndsBesideMemberThatItsPeersCannotReach` fails without the fix.

**Cost.** One new method, `relay_table`, which is used only after a direct request has failed. A controller's certificate may now
pass a peer's start revision. Blocks are not relayed, so the move still waits if the cut member lacks a block or has its only copy.
