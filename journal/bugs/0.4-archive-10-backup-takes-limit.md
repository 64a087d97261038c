# A backup took half of its volume's limit (archive-10)

**Found by** an independent tester (a model).

**Symptom.** An application at 70% of the limit fell from 90 to 65 requests a second.

**Cause.** The reader of a snapshot was an equal client in the division of the limit.

**Attempt.** A client that has read only snapshots says so in its demand. Such clients divide what the others leave, and at least a tenth, so that a backup always
ends.

**Undone, so the bug is open.** An independent tester (a model) showed that a mirror's pull reads a snapshot too. Beside an application at 95% of its limit, the mirror pulled none of ten snapshots, so a disaster
would lose more. That is worse than this bug. The next attempt must keep pulls in the foreground class.
