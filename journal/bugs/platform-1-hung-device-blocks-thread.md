# A hung drive blocked its thread

- **Found by** an independent tester (a model) of faults of the host.
- **Symptom.** When a thread closed its disks, its healthy disks stayed offline and `disk add` failed.
- **Cause.** The destructor of the ring waited on the event loop for every request of the kernel.
- **Fix.** A ring with incomplete transfers is closed by a separate thread, which keeps their buffers and files, and
  so the lock of the drive.
- **Test.** `HungTransferTest.ClosingTheRingDoesNotWaitAndKeepsTheFileOpen`.
- **Cost.** One thread for each such ring, until the drive answers.
