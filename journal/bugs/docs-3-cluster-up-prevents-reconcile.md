# `cluster up` stopped the processes that `map reconcile` needs (docs-3)

- **Found by** a reviewer (a model) of the documents, who ran their commands.
- **Symptom.** After a map loss, the command advised `map reconcile`, which then found no controller.
- **Cause.** After every failure it stopped the processes that it had started.
- **Fix.** They keep running if the failure is a lost map.
- **Test.** `test_cluster_up_with_a_lost_map_leaves_the_cluster_reconcilable`.
