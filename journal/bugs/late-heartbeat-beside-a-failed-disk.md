# A late heartbeat beside a failed disk made the status critical

**Found by** `test_capacity.py`, once, on a host that was short of CPU time. With one failed disk, one sample of
`evac status` had `min_copies=1`, and no check named a second fault.

**Cause.** A controller counts no copy on a server whose heartbeat is 400 ms late. It withheld the status only if
*two* servers were in that state, so one late heartbeat beside one real fault was reported as critical. The test's
logs do not show the heartbeats; a simulation with a pause of 0.8 s gives the same status.

**Fix.** A status with `min_copies` below 2 is withheld, with a retry, while any absence is unconfirmed. The leader
confirms one within 1.5 s.

**Rejected.** Counting only recorded absences would report two copies where there is one. Withholding every status
beside any late heartbeat would make the command slow on 600 servers, where some heartbeat is often late.

**Test.** `IsolatedStatusTest.LateHeartbeatBesideAnOfflineServerIsNoSecondFault`.
