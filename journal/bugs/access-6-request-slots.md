# A reader stopped all volumes' I/O with false revisions

**Found by:** An independent tester (a model) of access control and input limits.

**Symptom.** 2,000 range reads a second with a revision that did not exist blocked the reads and writes of
another volume for as long as they lasted.

**Cause.** A request took up to 16 of the disk's 1,024 slots before it waited 250 ms for its revision, and one
certificate could hold all slots.

**Fix.** The wait for the revisions precedes the charge. The requests of one client or reader name hold at
most half of the slots, whatever they wait for.

**Tests.** `test_reads_with_false_revision_hold_no_request_slots`,
`ClientShareTest`, which checks the share to the slot in virtual time.

**Cost.** A library client with a restricted certificate gets a retry hint above 32 MiB in progress on one
disk, instead of 64 MiB. Two names together can still take all slots.

[Requests above the share now wait in order](tenants-5-deep-queue-starves-requests.md).
