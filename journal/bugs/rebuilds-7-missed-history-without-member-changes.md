# Returning disks freed a missed history whose entry had no member changes

**Found by** a developer (a model) for moves in format 2, as the [remainder of a fix](recovery-28-missed-history-after-second-move.md).
An independent tester (a model) of map rebuilds found it in format 3, for an extent that a growth had added in both histories.

**How it showed.** The map was rebuilt from servers that had run on a rolled-back map. The other servers freed acknowledged writes when
they returned.

**Cause.** Without member changes, a disk freed its copy unless a join contradicted it. It required no proof.

**Fix.** Every write set spans three servers. A reconciliation that misses at most two has therefore seen every history of the disks that it
knows, and records the last of their ids in the origins. A disk frees a copy without member changes only if that covers its entry, the
map's entry descends from it or has its members, or its write set includes a holder. Otherwise the map becomes `map_recovering`. The
next rebuild merges the copy only if its member changes start from the copy sets of the other entry.

**Rejected on paper.** Requiring descent or a holder in all cases. An ordinary outdated copy of format 2 would stop the cluster after
every rebuild, and again after the documented remedy of reconciling without its server.

**Test.** `MissedHistoryOfFormat2IsNotFreed`, formerly an expected failure, and `GrowthThatTheRolledBackMapRepeatsFreesNoExtent`. Both
failed without the fix.

**Cost.** A tagged field in each origin. After a rebuild that missed three servers, an ordinary copy of format 2 whose extent has left all
its disks counts as another history.
