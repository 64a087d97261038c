# Empty disks block a second rebuild, and concurrent backups block a mirror

**Found by** an independent tester (a model) of the final code of 0.4.1. **Both are open,** and no fix was tried. Neither loses data, and the project has no test of them.

## The rebuild (tfinal-1)

**How it showed.** Disks are formatted while the map is lost, as many as there are already, and get no extent. After a second loss, `evac map reconcile` waited for running servers in three of four runs. Release 0.4 has the bug too.

**Cause,** from reading. The recovery adopts their interim id, and `knows_only_interim_map` discards their inventories. As in [the case of flash devices](0.4-final-tfixb-6-flash-id-blocks-rebuild.md), the tie then prevents another adoption.
One rule would cover both: an id under which no disk yields the cluster's record counts no open disk.

## The hold (tfinal-2)

**How it showed.** One `reader` certificate backs up a volume to four new directories at once. A mirror with that certificate then gets `permission denied`, in three of three runs. Sequential backups pass. It is a regression since 0.4, which did not bound the holds.

**Cause.** `release_excess_holds` uses a listing from before the other backups' holds, and later returns early because its own hold exists.
