# A leader with packet loss reports missing copies (client-loss)

- **Found by** a developer (a model) in a recorded history with 15% packet loss on the leader alone.
- **Symptom.** `evac status` reported `min_copies=1` in 4 of 179 samples, although all servers were healthy. No request failed.
- **Cause.** TCP's retransmission backoff delays the heartbeats of two servers beyond the timeout of 1.5 s. The leader still hears most disks, so it is not
  [isolated](../../docs/design/failure-detection.md#servers-and-controllers) and records both as `offline`. Offline disks do not count as copies.
- **Not fixed, and no fix was attempted.** By itself, the leader cannot tell this from two dead servers, which `status` must report at once. It would have to ask the
  other controllers before it records a disk as offline. That changes the failure detection on which every repair depends, to remove a brief false alarm.
- **Test.** `IsolatedStatusTest.LeaderWithPacketLossReportsNoMissingCopies` is expected to fail.
- **A retry hint would not suffice.** In 100 simulated trials of 5 s, 16 samples had the alarm. The map recorded two servers as offline in 7 of them,
  one in 7 and none in 2. A hint for one unheard server beside an offline one would leave the first 7.
