# The first writes of a reconnected client deadlocked

- **Found by** an independent tester (a model) of the fixes to the order of writes.
- **Symptom.** After a gateway change, deep overlapping queues on several connections hung without any fault.
- **Cause.** The probes of conflicting writes used all six bytes of the next reply. The probe for the connection's
  writer, for which those writes waited, then had none.
- **Fix.** Until a connection has answered a write, the other probes use only two of the bytes.
- **Cost.** A conflicting write can wait for the connection's first reply.
- **Test.** `test_conflicting_writes_leave_probe_bytes_for_the_first_write`.

## The fix hung after a failed first write

- **Found by** an independent tester (a model) of that fix.
- **Symptom.** The same hang, in 6 of 6 runs, if the connection's first write had timed out without a controller.
- **Cause.** An error reply also counted as an answered write, so the bytes were no longer reserved.
- **Fix.** The reservation is gone. A write acquires its connection's writer before it probes for a conflict. So only one
  write probes until the writer exists, and after that each probe releases a write, whose reply frees the bytes.
  `PeerProbe` now holds all of the probing; `WriteOrder` only asks whether the socket was open after a mark.
- **Cost.** The third and fourth probe before a reply send one byte, which can wait 40 ms for a delayed acknowledgement.
  An acquisition needs a fifth only if two more gateways take the volume between its probes; it then waits for idle input.
  CPU not measured.
- **Test.** The same, with `has_failed_write`.
