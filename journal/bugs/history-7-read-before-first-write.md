# Blocks changed after a reconnected owner had read them

**Found by** an independent tester (a model) who recorded histories.

**Symptom.** After 6 of 75 gateway kills, blocks that the owner had read through another gateway changed, and its
first write was accepted.

**Cause.** The record still called the dead writer's generation settled, so the new connection tracked no reads.

**Fix.** While its own client is the owner, a connection that has not written treats every version as unsettled. If
all members answer, it has the highest version completed, and otherwise its read is provisional. Raising the
generation at the open was rejected: opening must not fence the owner's other connections.

**Test.** `TakeoverTest.BlockThatAReconnectedOwnerReadsBeforeItsFirstWriteStaysUnchanged` and
`ReconnectedOwnerCannotWriteIfAnUnreachableReplicaHasChangedItsRead`.

**Cost.** Until its first write, each block that such a connection reads costs a version query of all members. That
write first settles the blocks that were read while a member was silent. Needs format 3.
