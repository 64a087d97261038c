# A replacement disk stayed offline after its thread registered again

- **Found by** an independent tester (a model) of the operator's procedures.
- **Symptom.** No thread opened the path of a healthy disk again.
- **Cause.** `disk add` chooses any thread, but a configured path belonged to the thread of its index.
- **Fix.** A path belongs to the thread that last added it, for the life of the process.
- **Test.** `TwoShardTest.ReopensADiskThatWasAddedAtThePathOfAnotherShard`.
- **Cost.** None.
