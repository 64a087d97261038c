# Two incomplete recoveries reused a volume id

Found by an independent tester (a model) of the control plane.

## Symptom

After two rebuilds from disjoint servers, purging a new volume destroyed the volume that the other
servers held under the same id. Without the purge, the completion did not add that volume.

## Cause

Every rebuild skipped the same number of ids, and any absent id up to the counter counted as purged.

## Fix

An absent volume counts as purged only for its creation id, or if the disk received its record from this
history. An incomplete rebuild skips a random number of ids, and the completion adds volumes of any id
and raises the counter.

## Test

`LateDiskTest.VolumeOfAnotherIncompleteRebuildSurvivesAPurgeAndIsAdded`.

## Cost and limits

An incomplete rebuild uses up to 4.3 million of the 2^32 volume ids. If two ids still collide, both
volumes keep their data, but only one is served.
