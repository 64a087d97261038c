# A client fenced its own new handle

**Found by** an independent tester (a model) of the library.

**Symptom.** Of two handles opened after a failed write, the first was refused for good.

**Cause.** The release of the former handle raised the generation between the two opens, which looked like another
writer.

**Fix.** The session remembers the generation that it released, and treats that generation and its successor as one
observation.

**Test.** `OwnershipRetentionTest.OwnReleaseAfterAFailedWriteFencesNoNewConnection`.

**Cost.** None.
