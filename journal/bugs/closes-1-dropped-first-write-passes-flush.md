# A dropped first write passed FLUSH (closes-1)

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** After a gateway restart, a first write just before `DISC` was dropped, unacknowledged, and a later `FLUSH` succeeded.
- **Cause.** Only a drop after a sibling's write was passed to the siblings, not a failure of `acquire_writer` or of the write itself.
- **Fix.** `WriteReplies` knows which replies TCP has acknowledged. At `DISC`, the latest error of any write goes to the siblings' next
  `FLUSH`, unless the peer has received it.
- **Rejected.** Omitting the probe that drops the write. A gateway that has not started the writer itself cannot know that the other one
  was idle.
- **Test.** `ConnectionOrderTest.FlushReportsTheFailedFirstWriteOfAClosedConnection` and `FlushReportsNoErrorThatItsConnectionHasReceived`.
- **Cost.** A peer that sends `DISC` and takes no reply for 1 s counts as closed. CPU not measured.
