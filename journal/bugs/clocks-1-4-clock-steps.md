# A clock step lets an abandoned shared write replace a later one (clocks-1 to clocks-4)

**Found by** an independent tester (a model) of the clock limit for audit-3. Each case needs a gateway that is killed with a write in its sockets.

| Bug | Clock fault | Caused by that limit |
|---|---|---|
| clocks-1 | A fast gateway is suspended, and resumes with a corrected clock | Yes |
| clocks-2 | All controllers are slow, and are then set forward | Yes |
| clocks-3 | A gateway's clock is set forward just before its write | No |
| clocks-4 | Both clocks of the later writer stop for 3 s | No |

**Cause.** Only the wall time orders a write after one that no member has reported. A writer's correction of it is outdated until the controllers answer again.

**Not fixed.** Three versions of the limit each left such cases. It stays, because without it one constantly fast client suffices, at any time.
An order without clocks needs a further durable round for every write, which was not tried.

**Test.** `WriteSupersedesFailedWriteOfAFastClockOnAnAbsentMember` expects the loss to a higher version, but not with these triggers.

**Later fixed** by [reserved versions](../reserved-versions.md).
