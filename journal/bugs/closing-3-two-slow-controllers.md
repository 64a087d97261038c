# Two slow controllers lower the versions of shared writes (closing-3, open)

- **Found by** an independent tester (a model) of the clock limit for audit-3, which caused it.
- **Symptom.** Two controllers are 30 s slow, and a gateway has never reached the third. Another's abandoned write replaces its acknowledged one.
- **Cause.** The gateway takes its own clock for the fast one.
- **Not fixed.** From its answers, a client cannot tell the two cases apart. The limit stays, because the loss without it needs only one wrong clock,
  on any client. An order without clocks needs a further durable round for every write, which was not tried.
- **Test.** `WriteSupersedesFailedWriteOfAFastClockOnAnAbsentMember` expects the loss to a higher version, but not with this trigger.
