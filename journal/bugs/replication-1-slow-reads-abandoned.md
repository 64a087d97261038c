# Reads that queued for 5 s never completed (replication-1)

**Found by** an independent tester (a model) of replication.

**How it showed.** Large reads on busy hard disks, on slow disks or on a slow link stopped completing, while the
disks or the link stayed saturated.

**Cause.** An attempt was abandoned after 5 s. Its requests were still served, and the next attempt queued behind them.

**Fix.** The attempt keeps its requests while the client looks for a newer entry. It is abandoned only for such an
entry, at `io_timeout`, or to ask a reachable member that has no request. The timeout of that last case doubles up to 40 s.

**Test.** `SlowRequestTest`: `ReadsWaitForDisksThatAreServingThem` and `ReadsCompleteOnTwoSlowMembers`.

**Cost.** One lookup a second for each extent that has a read older than 5 s.

**Failed attempt.** At first a member that was down also restarted the read. Beside a repair, the abandoned requests
then still kept the read from completing.

**What remains.** If one member keeps refusing, the read is still restarted. Hedges can triple the traffic of a slow link.
