# Two doubtful cases were served instead of awaited (A5, J26, A6), and J13

- **Found by** an audit of the documents (a model). The manual stated both as limits.
- **Symptom.** A5: two members and a client are partitioned, and an operator marks one of them as failed. The third repaired the extent and took writes, while the client read the old data.
  A6: both disks of a short set return as old clones or salvaged, and a block that was read changed.
- **Cause.** `failed` counted as a proof that the disk serves nothing, also if it was only the operator's belief. A short set needed no witness, because it acknowledges no write.
- **Fix.** `disk fail` of a silent server records that the failure is assumed. Beside an offline member, the extent then waits for that member or its own `disk fail`, and `awaited_disks` names it.
  The exception for short sets is deleted, so they wait for `accept-salvage`.
- **What no design avoids.** Two wrong `disk fail`s still let the partitioned client read old data. A read lease would end that, but the two servers cannot tell this partition from an outage of all
  controllers and the third member, in which reads are promised to continue.
- **Test.** `WitnessTest.MistakenFailureOfAPartitionedServerLetsNoClientReadOldData`, `ShortSetLossTest.TwoOldClonesServeNoOlderValueUntilOneIsAccepted`, and `assumed_failure_is_absence` and
  `short_set_awaits_acceptance` in Spin. The random simulation's operator now accepts such a short set.
- **Cost.** After `disk fail` of a dead server, an extent whose second member goes offline before the repair is unavailable until that member returns.

## J13

A disk that is salvaged during its migration has extents without a join, which were suspected to return a discarded write. `RejoinBeforeUpgradeTest.SalvageDuringTheMigrationRevivesNoWrite` tries that
for both old formats. The write does not return: the disk is salvaged, so its peers disprove the version whatever its join.
