# An old clone took the id of an offline disk

**Found by** a review of the documented limits; an independent tester (a model) of faulty media confirmed it.

**Symptom.** While a disk with the last copies was offline, `disk add` accepted its old clone at another
server. All 32 blocks read their old version with `health` `ok`, and the original was refused as a copy.

**Cause.** A clone has the uuid of its original, and the union rule trusts a sole survivor.

**Fix.** A disk that the map records at another server gets a durable mark before it registers, unless its
serial number is the recorded one. Until a peer or the operator confirms its blocks, it cannot be the only
answer of a copy set. If it has a last copy, it is refused until the original is `failed`.

**Failed attempt.** The first version used the salvage mark. When all disks changed servers at once, none
could confirm another, and `test_swapped_disks_are_recognised_or_refused_but_never_reformatted` hung.
The second let any two relocated disks confirm each other; see durability-3.

**Rejected on paper.** A start counter misses a clone of a running disk. A commit counter in the heartbeats
misses the writes after the last one. A flag for every moved disk would burden the usual, safe case.

**Tests.** `LastCopyRelocationTest`; both fail without the fix.

**Cost.** Moving a last copy without a serial number to another server needs `disk fail` and
`disk accept-salvage`. A clone on the original's own server still counts as a rollback.
