# A member could not rejoin after a peer had lacked descriptors

**Found by** an independent tester (a model) of the platform.

**Symptom.** After one member had no descriptors for 1 s, `health` stayed ok. Another member then discarded its data at a
restart, never rejoined, and reported that the others had no quorum.

**Cause.** etcd's TLS listener ends at its first accept error, while the process and its open connections keep working. The
launcher discarded its data before it knew that both peer ports answer.

**Fix.** The launcher keeps its data and membership until both peer ports answer, and reports that reason. The process that it
forks with TLS probes both ports. If an open connection gets 16 responses while a new one is neither served nor refused, it
kills etcd for the service manager to restart. It counts responses instead of time, so a paused member is spared, and it waits until
both other members answer, because the restarted member would otherwise wait and end the quorum.

**Test.** `test_member_rejoins_after_the_listener_of_a_peer_has_failed`.

**Cost.** Two loopback TLS handshakes per member every 2.5 s; CPU not measured.

**Limits.** A listener that fails before the probe has connected to it, or on two members at once, needs a manual restart. No data is discarded then.

## A healthy member was killed

**Symptom.** On a host that was very short of CPU time, the monitor once killed a working member. Three attempts to reproduce that, with
`SCHED_IDLE` and with `SIGSTOP`, failed, so the cause is reasoned: a handshake takes far more CPU time than the 16 responses that it was compared with.

**Fix.** If the handshake is late, the monitor also opens a connection that starts with no TLS record. A working listener closes it without any
cryptography. Only if neither connection ends during 16 further responses is the member killed. etcd logs each such connection, so it is not the regular probe.

**Test.** `SparesAMemberWithSlowHandshakesUntilItsListenerFails`, with a simulated member.

**Cost.** The detection takes 2 s longer.
