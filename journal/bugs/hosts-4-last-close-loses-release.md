# The last close of a client that had not written lost the pending release (hosts-4)

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** A host's writer closed first. Its other library client closed during a partition, and the host stayed the owner, without a message.
- **Cause.** Destroying a client, or ending an attachment, waited only for the release of its own writer, and cancelled the report of any other close.
- **Fix.** It also waits for that report if the map has last shown its host as the owner.
- **Test.** `OwnershipRetentionTest.CloseWithoutAWriteIsAwaitedOnlyOnTheOwnersHost`.
- **Cost.** Without controllers, destroying a writable client on the owner's host takes `io_timeout`, as for the writer.
