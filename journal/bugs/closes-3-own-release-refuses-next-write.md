# An owner's own release refused its next write (closes-3)

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** A false `EPERM` for an owner's next connection after a clean release, if an idle connection had ended without `DISC`.
- **Cause.** The [fix of relay-2](relay-2-4-delayed-write-after-read.md) released such a writer as failed, which raises the generation. That spent
  the claim of a standby connection, and a connection that was opened without controllers took it for another writer.
- **Fix.** Only the unclean close of a connection that has written makes the writer unfinished, and only a failed write raises the generation.
  `allocate_generation` accepts the generation that the session's own release has raised.
- **Test.** `DelayedWriteTest.ReleaseAfterAnUncleanCloseRefusesNoStandby` and `OwnReleaseRefusesNoConnectionThatWasOpenedWithoutControllers`.
- **Cost.** None. After a failed write, a connection whose open directly followed the writer's in etcd must still reconnect.
