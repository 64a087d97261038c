# The first writes of a reconnected client deadlocked

- **Found by** an independent tester (a model) of the fixes to the order of writes.
- **Symptom.** After a gateway change, deep overlapping queues on several connections hung without any fault.
- **Cause.** The probes of conflicting writes used all six bytes of the next reply. The probe for the connection's
  writer, for which those writes waited, then had none.
- **Fix.** Until a connection has answered a write, the other probes use only two of the bytes.
- **Cost.** A conflicting write can wait for the connection's first reply.
- **Test.** `test_conflicting_writes_leave_probe_bytes_for_the_first_write`.
