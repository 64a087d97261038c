# A connection without controllers superseded a later one (connectors-1)

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** A write waited at a gateway without controllers. Its host failed over and overwrote the block. After the partition, the old write
  succeeded, and the live connection got `EPERM`.
- **Cause.** The [fix of exports-4](exports-4-outdated-record-refuses-owner.md) let such a connection follow every generation of its host, including
  those of later opens.
- **Fix.** The open keeps the highest map revision that the replicas report when they confirm the name. Generations are revisions, so only one up
  to that revision counts as earlier.
- **Test.** `ClaimOrderTest.OpenWithoutControllersSupersedesNoLaterConnection`.
- **Cost.** If those replicas lag behind the host's earlier write, the connection is refused as before exports-4.
