# An open without controllers has no exact order (claims-3 and claims-6)

- **Found by** an independent tester (a model) of the fix of connectors-1.
- **Symptom.** A host's latest connection gets `EPERM`. In claims-3, an earlier one that was opened without controllers has written first.
  In claims-6, it was itself opened while neither its gateway nor the servers had a controller, after the host's clean close elsewhere.
- **Cause.** Only a controller orders opens. Without one, the open has a lower bound, the replicas' revision, and an upper bound, the generation
  of its first write. claims-3 follows from the upper bound, and claims-6 from the lower one, which the fix of connectors-1 introduced.
- **Not fixed in 0.3.** Ignoring the lower bound lets an old write replace an acknowledged one, which is worse than the refusal. Nothing else was tried.
- **Fix.** With [writer sessions](../writer-sessions.md), an open without controllers only reads, so it needs no order. That ends claims-3,
  and makes the refusal of claims-6 the rule.
- **Test.** `test_connection_opened_without_controllers_only_reads`.
