# An unanswered write counted as completed (closes-2)

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** A delayed write changed a block that its owner had since read through another gateway, if its connection had sent `DISC` or
  its close was lost.
- **Cause.** A writer counted as completed, which excuses such a change, although its peer had not received every reply.
- **Fix.** A superseded writer is reported as completed only once it is idle and TCP has acknowledged the replies to all its writes. A release
  without that proof, or after a timeout, records the writer as unfinished.
- **Test.** `DelayedWriteTest.WriteWhoseReplyIsNotReceivedRefusesAReaderOnAnotherGateway` and
  `ConnectionOrderTest.WriteIsUnansweredUntilItsReplyIsAcknowledged`.
- **Cost.** One tagged wire field. A release after `DISC` waits up to 1 s for the acknowledgement; not measured.

## On one gateway

- **Found by** reading the code of the [earlier fix](relay-2-4-delayed-write-after-read.md).
- **Cause.** A write that started before its connection's close had arrived was not ordered against a sibling's read.
- **Fix.** A read waits for a sibling's overlapping write until it ends, or a probe shows that the sibling's socket is still open. A write
  to a range that a sibling has read probes first, which makes a close visible to the write gate.
- **Test.** `ConnectionOrderTest.ReadWaitsForAWriteOnlyIfItsSocketCanBeClosed` and `WriteOrderTest.ProbesBeforeAWriteToARangeThatASiblingHasRead`.
- **Cost.** Each read is recorded for the siblings that have written, and their replies take four more system calls; not measured. Beside a stalled
  write, a sibling's fifth and later reads of its bytes can wait 2 s each for a probe.

## Two cases have no fix

**A write before `DISC` that arrives after the read.** The gateway receives the same bytes whether the client sent the write and `DISC` before the read,
and TCP retransmitted them, or after it; [fencing-6](fencing-6-write-before-disconnect.md) has the proof. The write must be dropped in the first history
and take effect in the second. It takes effect, because dropping would lose data. `RetransmittedWriteBeforeDisconnectChangesNoLaterRead` is expected to fail.
It needs no fault: on loopback, a tester saw it in 271 of 918 tries with a write of 1 MiB, and in none of 1,695 with up to 64 KiB.

**A write that has failed at `io_timeout`.** Its disks can hold it in their queues while they serve reads but complete no write. To keep the old
contents, two of them would have to record durably that the write is void; to return the new ones, they would have to complete it. So only refusing the
read of acknowledged data prevents the change. Rewriting the block at the read would cover the cases in which writes work again; that was not built.
`DelayedWriteTest.WriteThatHasTimedOutChangesNoLaterRead` is expected to fail. Gateways and attachments have no timeout by default.
