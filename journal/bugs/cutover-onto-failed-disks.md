# A delayed cutover committed onto two failed disks

**Found by** simulation seed 9101601 of release 0.3.

**Symptom.** The leader submitted a cutover to disks 1, 2 and 3 at 6.186 s. Disks 1 and 2 died, and the map recorded that at 6.449 s.
The transaction committed at 6.478 s, and removed disk 4, which was offline but intact. The extent had one copy instead of two, and a
value that had been read disappeared.

**Cause.** The transaction compared only the extent's page, although the decision also relied on the three disks of `next`.

**Fix.** `EntryCommitter` refuses a cutover onto a failed disk, and its transaction compares the records of all three. After a
conflict with any other change of a record, it builds the transaction again.

| Option | Verdict |
|---|---|
| Exempt the run in the checker | The seed passes with the same trace, and the copy is still dropped. |
| Check the disks in `ExtentMove::execute` | Tried. The failure is recorded while the transaction is in flight. |
| One key that every failure rewrites, as for removals | One condition for a whole batch, but each of the three places that record a failure, and each future one, must remember it. |
| Compare the records | Chosen. It holds however a disk fails. |

An offline member of `next` does not stop a cutover, because its copy still exists.

**Test.** `CutoverCommitTest.RefusesCutoverThatWasBuiltBeforeItsTargetFailed`, and `spec/cutover.pml`.

**Cost.** A cutover takes up to four of a transaction's 128 conditions instead of one, so a batch in a large fleet has 30 cutovers
instead of 120 (computed). A storm on 12,000 disks at 15 MB/s each needs 170 cutovers of 1 GiB a second.
