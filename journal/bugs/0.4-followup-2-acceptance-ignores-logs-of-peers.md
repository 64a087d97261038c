# accept-salvage gave up the write logs of the other members (followup-2)

**Found by** an independent tester (a model), from a lead of the tester of the write log.

**Symptom.** One ring was damaged and two were missing. `accept-salvage` of the first disk needed no `--force`. The others synchronized with it and
abandoned their rings, whose devices then returned intact: 64 of 64 acknowledged overwrites were gone.

**Cause.** The guard looked at one disk, for a decision about three.

**Fix.** The disk asks each online member of its unverified extents whether it misses a ring (`get_log_state`), and needs `--force` if one does or
does not answer. The controller has the same fact from heartbeats, but a member that has just registered has not reported it yet.

**Test.** `test_salvage_needs_force_while_the_log_of_another_member_is_missing`.

**Cost.** One request to each member. Beside a server of release 0.4, which lacks the method, the command needs `--force`.
