# Writes waited for the grace period beside a full and an offline member

**Found by** an independent tester (a model), on real processes.

**Symptom.** One member of an extent was full, and the server of another was killed. Writes of new blocks timed out, although three servers were empty, and `status` showed no blocked extent.

**Cause.** The client's transition replaced both members, but a write also needs two of `current`, so it waited for the cutover. The leader started no move within the offline member's grace period.

**Fix.** A transition that leaves both an absent and an evicted member is a repair at once.

**Test.** `PlacementTest.OfflineMemberBesideFullOneGetsNoGracePeriod`. With the fix, the tester's 64 requests took at most 0.3 s.

**Cost.** Such an extent is copied even if the offline server returns soon.
