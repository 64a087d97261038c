# A hedged creation committed again after the deletion of its keys

**Found by** a developer (a model), from a [failure of `CommitsOnlyIfAllConditionsHold`](ci-4-tests-that-fail-under-load.md).

**Symptom.** A recorded transaction, sent to etcd again after its key's deletion, restored the key.

**Cause.** The condition "the key is absent" holds again after a deletion.

**Affected transactions,** by reading every commit of the controller:

| Creates | After a duplicate |
|---|---|
| A volume, its pages or a released name | Nothing: it has a condition on the volume counter or on the volume's record |
| The cluster, a timeline or a revocation | Nothing: these keys are never deleted |
| The records of a rebuild, or a backup | Nothing: they have a condition on the cluster record |
| A new disk | A stray record, if a rebuild has deleted it meanwhile |
| The pages of a volume that a completion adds | Entries without a volume, if it was purged meanwhile |

**Fix.** A creation also requires that its commit slot is unchanged since the latest known revision. The original writes the slot, so
no duplicate passes. If another commit has written it, the store repeats the transaction with another slot.

**Rejected.** Not hedging creations: a new leader's first commit is one, and would wait 4 s for a silent member. Comparing the slot's value
needs a nested transaction, which would probably bypass etcd's quota.

**Limits.** A transaction that has timed out can still be applied once, as `MapStore::commit` states. Audit and gateway records have no
conditions, so their duplicates are applied.

**Tests.** `DuplicateOfACreationDoesNotRestoreTheDeletedKey` fails without the fix, and `CreationSucceedsIfOtherClientsHaveWrittenEveryCommitSlot` covers the repetition.
`CommitsOnlyIfAllConditionsHold` has its original form again.

**Cost.** One more round trip after a slot collision; not measured. No format changes.
