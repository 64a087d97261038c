# A stop left writes in the log, or looked clean although it was not (writelog-7, followup-5)

**Found by** independent testers (models) of the write log and of its leads.

**Symptom.** Under a client's overwrites, SIGTERM gave up after 10 s. A server that had not opened its disks since a crash ended at once, without the warning that they need the log.

**Cause.** The writes after the signal were direct, and took the disk from the destaging. The stop knew only the bindings of open disks.

**Fix.** At a stop, the destaging has the priority of clients, and their writes wait for it. The tester's case then took 9.3 and 10.4 s (two runs, on a loaded machine),
so the 10 s now start again with each destaged block, for up to a minute. The stop is clean only if every hard disk that the map or a path shows is known to be unbound.
Otherwise the server names the cause and exits with status 1.

**Test.** `LogStopTest`, `LogReplayTest.StopIsCleanOnlyIfEveryDiskIsKnownToBeUnbound` and `test_stop_before_the_replay_is_reported_as_unclean`.

**Cost.** A stop can exceed the 10 s that release 0.4 promised; no test of the project covers the extension. Writes to a stopping disk wait for its destaging. A server with a hard disk that has not opened, or has died while bound, exits with status 1 until that disk is removed
and the server has read its records again. `evac cluster down` does not report that status.
