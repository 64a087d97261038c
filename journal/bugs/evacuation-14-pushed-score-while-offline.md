# A pushed score did not drain an offline disk

- **Found by** an independent tester (a model) of drains and repairs.
- **Symptom.** `disk set-risk` started nothing until the disk returned.
- **Cause.** The leader assessed only disks that sent reports.
- **Fix.** It also assesses any disk that is not lost and whose pushed score reaches the threshold.
- **Test.** `DyingDiskTest.PushedScoreDrainsAnOfflineDisk`.
- **Cost.** None.
