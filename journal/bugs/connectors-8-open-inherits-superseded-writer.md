# A connection without controllers inherited a superseded writer (connectors-8)

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** A host wrote through gateway 0, then through gateway 1, and reconnected to gateway 0, which had no controller. That connection got
  `EPERM`, also after the partition.
- **Cause.** Without a controller, a new connection takes its gateway's former writer unconfirmed, and a connection never gets a second writer.
- **Still open.** That rule keeps a fenced connection fenced. An exception would need proof that the fence preceded the open, and the connection's
  reads are not logged once it has a writer. A mistake would turn a refusal into a wrong answer, so no fix was attempted. A new connection can write.
- **Test.** `ClaimOrderTest.OpenWithoutControllersInheritsNoSupersededWriter` is expected to fail.
