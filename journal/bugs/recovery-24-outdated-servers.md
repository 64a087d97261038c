# A rebuild trusted outdated servers (recovery-24, recovery-12)

Found by an independent tester (a model) of backup, restore and upgrade.

## Symptom

The map was rebuilt with two servers that had been replaced, or had crashed in turn. Overwritten blocks
were served, and the current disks freed theirs when they returned.

## Cause

A plain rebuild accepted two servers. A member took part in a transition before that entry was durable,
so two holders of the former entry confirmed it. The rebuilt epoch exceeded every earlier one, and so
passed for proof of a move.

## Fix

A rebuild needs three servers, which without `--allow-incomplete` must be recorded ones. A member that
stays reports its synchronization only once the entry is durable; if two members leave, all commit the
entry at once, without being awaited. A rebuilt entry lists its origins. A returning disk whose entry
they do not cover keeps its data, the map becomes `map_recovering`, and the next rebuild merges both.

## Test

`LateDiskTest.TwoReplacedServersDoNotSufficeForARebuild`,
`LateDiskTest.MemberThatCrashesAtACutoverDoesNotConfirmTheFormerEntry`,
`LateDiskTest.LaterWritesStopTheRebuiltMapAndAreTakenIn`.

## Cost and limits

Up to one journal commit on each member that stays in a move (not measured), and a larger entry after a
rebuild. A cluster of three servers that has lost one needs a new one before a rebuild. Writes to the
outdated copies are merged by version.

## Rejected

Declaring a rollback for every disk that returns with a later position than the rebuild saw: that is
normal for a disk that was stopped last, and would stop a cluster that lacks nothing. Waiting for the
commit in every table request: hung disks must answer from memory, and five simulation tests failed.
