# A connection to a volume's former name overwrote it

**Found by** an independent tester (a model) of the runbook. The second fix of [lineage-2](lineage-2-missed-owner.md) had caused it.

**Symptom.** A rebuild missed a rename and the next owner. That host opened the former name, `map reconcile` applied the rename, and the
connection's write was acknowledged.

**Cause.** The completion kept the missed owner, and with it the generation.

**Fix.** It raises `generation` and `preceding_generation` without evicting the owner. The latter also refuses an open between the plan and its commit.

**Test.** `CompletionFencesTheMissedOwnersConnectionToTheFormerName` fails without the fix. Its sibling for a second rebuild passed before it.
The tester's script passes on real processes.

**Cost.** The owner must reconnect. No format changes.
