# An open that never wrote failed a reader's export

**Found by** an independent tester (a model), on real processes. It is a regression of the concealment of sessions.

**Symptom.** A `reader` certificate exported a volume without an owner while `nbdinfo` ran. The export exited 1 with "was written during its export".

**Cause.** The export compares the last writer's activation id before and after. Controllers concealed that id beside any activation, so the second value differed.

**Fix.** They conceal it only while the volume has an owner, or an activation with the last writer's token. Comparing only the visible 16 bits would have missed one write in 65,536.

**Test.** `SessionConcealmentTest.OpenOfAnotherSessionLeavesTheIdOfAReleasedWriter`.

**Cost.** None. An open with the last writer's own token still fails the export.
