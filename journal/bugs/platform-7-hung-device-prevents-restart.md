# A drive that hung while opening prevented a restart

- **Found by** an independent tester (a model) of faults of the host.
- **Symptom.** The killed server kept its port and the locks of its healthy disks.
- **Cause.** Opening a disk flushes it. A thread in `fdatasync` cannot be killed, and shares the descriptor table.
- **Fix.** That flush runs on a thread whose own descriptor table has only the disk and the standard streams.
- **Failed attempt.** Waiting for an asynchronous read before the flush. The tester's device answered the read, and
  the flush hung anyway.
- **Test.** `OpeningFlushTest.HoldsNoOtherDescriptorOfTheProcess`.
- **Cost.** One short thread for each opening. Later flushes run on the workers of io_uring, which still share the
  table.
