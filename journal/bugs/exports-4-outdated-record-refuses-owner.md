# A connection without controllers was refused for its host's earlier write (exports-4)

- **Found by** an independent tester (a model) of the exports, and [again](traces-3-outdated-record-refuses-owner.md) by another.
- **Symptom.** A host wrote through one gateway and closed. It connected to another that had no controller, and later got a false `EPERM`.
- **Cause.** Its open used a cached record, and any later generation counted as another owner's.
- **Fix.** If `preceding_generation` shows that one client has had every generation since, the connection counts as opened under that owner.
- **Test.** `DelayedWriteTest.OutdatedRecordRefusesAWriteOnlyAfterAnotherOwner`.
- **Cost.** None. It applies after `evac upgrade finish`.
