# Moves wait beside a server that cannot connect to itself (restores-4)

- **Found by** an independent tester (a model) of the fix of runbook-1.
- **Symptom.** A firewall drops all connections of storage servers to one shard, including its own server's. 2 of 4 drains stayed blocked until the rule
  ended, and no I/O failed. Since that fix, the move also changes its target every 5 s.
- **Cause,** by reading. A member fetches its own table over TCP. The backoff follows the count of former targets, which stops growing once they are reused.
- **Fix.** A controller relays the member's own table too. Tables were relayed only while no quorum had answered.
- **Test.** `DyingDiskTest.DrainEndsBesideMemberThatCannotReachItself`. An earlier simulated drain had not shown it.
