# Wrong advice on capacity, and faults of the web page

**Found by** an independent tester (a model), in a browser.

**Symptom.** The status asked for capacity in a rack that was down (1), and for more while an added disk filled (2). It counted 678 of 768 MiB during a storm (3). The page omitted the forecast (4) and offline flagged disks (5),
gave a time for a partly blocked drain (6), and lost a removed disk (7). Back left the site, a column was cut off, the focus was lost (8), and some messages were the browser's (9).

**Cause.** A copy counted for the rack that it leaves (1). An extent stayed blocked until its turn to try again (2). The empty targets of moves lowered the mean size of a copy (3).

**Fix.** A copy of a rack without an online disk counts for a running rack without a member (1). Once an extent that lacked space before a disk's addition is copying, the others do not count as blocked.
Clearing them at the addition would let the status flicker after a useless disk (2). Only current members count (3), so partly filled targets make the estimate slightly too high. The rest are edits of the page.

**What remains.** If the added disk is slow, the capacity is requested again without a reason. `CapacityTest.BlockedDrainSaysThatTheAddedDiskIsSlow` is its expected failure.

**Test.** `RequestsCapacityInRacksThatRun`, `RequestsNoFurtherCapacityWhileTheAddedDiskFills`, `EmptyTargetsOfMovesDoNotLowerTheStoredData` and `test_dashboard.py`.
