# The repair of last copies deadlocked

- **Found by** an independent tester (a model) of drains and repairs.
- **Symptom.** After two disks died or hung, no block was copied any more, and the stuck moves held every move slot.
- **Cause.** A shared scan kept its last batch, with its buffers, while a reader that had waited 1 s requested more.
  Two scans held all buffers of the source.
- **Fix.** A scan reads one batch at a time and drops the previous one first, and a batch expires after 1 s. A move
  whose member is stalled ends with that reason and frees its slot.
- **Test.** `CompetingScanTest.ScansOfOneDiskDoNotDeadlockOnItsBuffers`. The tester's cluster had two copies again
  after 17 s (dead disks) and 20 s (hung disks), in one run each.
- **Cost.** A reader that is ahead also waits for the other reader's read in progress.
