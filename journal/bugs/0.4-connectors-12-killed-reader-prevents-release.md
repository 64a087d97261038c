# A killed reader kept a writer from releasing its volume (connectors-12, core-4)

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** A program that only read through the writer's gateway and address was killed. The writer closed cleanly, but stayed the owner.

**Cause.** Any connection without a clean close marked the session as interrupted.

**Fix.** Only a connection that has written, or is the last one, does.

**Test.** `RunningWriterTest.KilledReaderPreventsNoRelease`.

**Cost.** None.
