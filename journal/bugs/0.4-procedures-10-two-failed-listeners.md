# Two failed listeners of etcd waited for each other

**Found by** an independent tester (a model), on real processes.

**Symptom.** Two of three members lacked descriptors for 0.2 s. Neither restarted, no check showed it, and the third could not rejoin after its next restart.

**Cause.** A member restarts only while a quorum of the others answers, and it asked them on new connections.

**Fix.** It also keeps a connection to each peer. A peer that answers only there has the same fault, and restarts too. The launchers then compare their logs, as after any double restart.
A hung or absent peer answers on neither, and still prevents the restart. A health check alone would have left the repair to an operator.

**Cost.** Two requests a second to each peer, and a map without a quorum during such a restart.

**Test.** `RestartsBesideAPeerWithAFailedListenerButNotBesideAHungOne`.
