# A partial write brought back the contents of an accepted loss

- **Found by** an independent tester (a model) who recorded histories.
- **Symptom.** After `volume accept-loss`, a 4 KiB write changed the rest of its block from zeros to the old data.
- **Cause.** Its base was a failed partial write, whose unanswered request counted as in flight for good.
- **Fix.** A request is in flight only at its epoch. At a later one, a hole on all members gives a base of zeros.
- **Test.** `PartialWriteAfterLossTest.OmitsTheBaseOfAFailedWrite`.
- **Cost.** One or two queries for a partial write that follows a failed write. CPU not measured.
