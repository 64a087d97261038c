# `volume stats` failed without etcd (docs-1)

- **Found by** a reviewer (a model) of the documents, who ran their commands.
- **Symptom.** With all etcd members dead, the command failed after 10 s, although the manual says that it answers.
- **Cause.** To detect a lost map it first listed the volumes, which needs etcd since the fix of control-1. That fix's test sent only the request for statistics.
- **Fix.** The status tells whether the map is lost. Only an answer without any volume needs etcd's confirmation.
- **Test.** `test_statistics_without_etcd_show_volumes_but_claim_no_absence`.
