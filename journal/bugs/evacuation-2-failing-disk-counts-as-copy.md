# A drive that failed every request counted as a copy

- **Found by** an independent tester (a model) of drains and repairs.
- **Symptom.** `min_copies` stayed 3, a pause or a full rack stopped the copying, and `disk fail` refused the disk.
- **Cause.** A failed request counted as a fast one, so the disk was only flagged.
- **Fix.** A disk is stalled once all reads, including probes of random pages, have failed for 2.5 s. Its failed
  probes count as read errors, so it is flagged and repaired within the grace period. It is not marked `failed`,
  because the errors can end and it can hold a last copy. Failed writes alone stall no disk, because it remains a
  source.
- **Test.** `DyingDiskTest.DiskThatFailsEveryReadIsNoCopyAndIsRepairedDuringAPause`.
- **Cost.** One read of a page every 50 ms from a failed read until the next successful one.
