# The release of a mistyped hold reported success (archive-12)

**Found by** an independent tester (a model).

**Symptom.** The command printed "Released snapshot", and the snapshot never expired.

**Cause.** The request is idempotent, for its retries.

**Fix.** The command fails if the snapshot lacks the hold, and lists those that it has.

**Test.** `test_release_of_an_absent_hold_fails`.

**Cost.** A repeated release exits 1.
