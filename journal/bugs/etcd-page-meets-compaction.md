# A page of the map's scan met a compaction

**Found by** CI on a loaded machine: `LongSnapshotIncludesLaterChangesAndSurvivesCompaction` failed with `required revision has been compacted`.

**Cause.** A long scan advances its revision with a watch, but a page that was already requested kept its old revision. A compaction that overtook
the request failed the whole scan. The periodic compaction lags by a minute, so only a manual one could do that.

**Fix.** Such a page is requested again at the scan's present revision.

**Test.** The test met that race only by chance, and relied on sleeps for the watch's progress. It now holds one page until the compaction, and fails without the fix.
