# With a full record space, moving extents stay unconfirmed after a rebuild (open)

**Found by** an independent tester, on real processes. In two runs, 24 and 57 extents returned `EIO` with all disks present. Release 0.4 confirmed them.

**Cause** (from reading the code). It is the cost of [procedures-3](0.4-procedures-3-missing-entry-counts-as-membership.md): four holders without any stored entry confirm nothing.

**Considered.** Confirming four holders that the lost map all had as online, since an online disk frees what has left it. But a first rebuild records a replaced disk as online while its extent stays unconfirmed.
After a second loss of the map, three members with a target and three members with a replaced disk then store exactly the same: three old joins and a new one. Merging the second can return a discarded write.
Only a stored entry separates them, and the disks have no room for it. So the extent waits, and `accept-loss` merges all copies.

| Also rejected by reasoning | Why |
|---|---|
| Confirming them only if the cluster's record shows no earlier rebuild | The same full disks store that record and the presence of the disks, so both can be outdated. |
| Confirming them if the three oldest holders have equal digests | Inventories have no digests. The leaving member is spared the writes while it is slow, so extents under load would still wait. |

**Tests.** `MissingEntryTest.FourHoldersWithoutAnyEntryConfirmNothing` checks the wait. `MovingExtentOnFourOnlineDisksWithoutAnyEntryIsConfirmed` is expected to fail; a fix needs more evidence than that test gives the rebuild.
