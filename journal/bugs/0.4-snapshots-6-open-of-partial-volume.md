# A gateway without controllers opened a partial volume (snapshots-6, connectors-2)

**Found by** two independent testers (models).

**Symptom.** After an interrupted revert, `nbdcopy` through a gateway that was cut off exited 0 with a mix of both states.

**Cause.** The open checked the cached record, and asked the first extent's replicas only for the name and the size.

**Fix.** They also say whether the volume is partial. That alone would miss replicas that share the gateway's partition, so a revert or pull writes only once a
read quorum of that extent knows the mark. Any two such quorums intersect.

**Test.** `PartialOpenTest`, with 0, 1 and 3 replicas in the partition.

**Cost.** A tagged field, and one round trip for each transfer. A transfer waits while two replicas of the first extent have no controller.

[J19](0.4-J19-former-size-in-a-partition.md), the former size after a growth, had the same shape.
