# Writes wait for the controllers after a cutover that replaced two members

**Found by** an independent tester, on real processes. It is a regression of the [last wave](../tail-of-a-drain.md), which replaces two flagged copies in one move.

**Effect.** All controllers stop when that cutover has reached all members but one. Every write of the extent then waits until a controller returns, although I/O to known extents should continue.

**Cause.** The lagging member refused the client's offer, because it replaced a majority of `current`. Before, only repairs and evictions made such cutovers.

**Fix.** A replica also accepts an offer whose `current` is the write set of its own transition. A former writer at that epoch needs the same three disks as the new one, and the offer carries the generation.
A cutover needs each member to have synchronized at an epoch from the map, so every lagging member knows the transition. The refusal stays for all other entries.

**Tests.** `ReplicaRulesTest.AcceptsOfferOfCutoverOfKnownTransitionThatReplacesTwoMembers`, and the Spin search with `TARGET_1=CDE OFFERS=1`, which must now reach `offered_cutover`.
