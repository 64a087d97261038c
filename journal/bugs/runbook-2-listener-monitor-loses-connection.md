# A silent etcd member disabled the listener monitor of another one

**Found by** an independent tester (a model) of the runbook.

**Symptom.** A member whose peer listener failed while another member was paused was never restarted, so a third could not rejoin.

**Cause.** The monitor's connection was idle for 6 s: the peer's timeout and the probe interval. etcd closes an idle peer connection
after 5 s, and the next probe waited forever on the failed listener.

**Fix.** The monitor keeps polling its connection while it checks the peers.

**Rejected.** A timeout on the first probe: without a connection that answers, a failed listener looks like a paused member.

**Test.** `test_monitor_keeps_its_connection_while_a_peer_is_paused`.

**Cost.** The restart comes up to one polling interval (0.5 s) later; not measured.

## The connection was lost otherwise

**Symptom.** After a pause of the monitor itself, the member was never restarted.

**Fix.** A task for each port polls it all the time, and the responses of either port show that the member runs. A port counts as failed only
after etcd has served it once.

**Test.** `test_failed_listener_is_detected_after_the_monitor_has_lost_its_connection`.

**Cost.** Two requests a second on each port; CPU not measured.

**Limits.** If both listeners have failed and both connections are lost, the member needs a manual restart.
