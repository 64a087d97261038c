# "Safe to pull" was outdated or incomplete

**Found by** an independent tester (a model) of the web page, in Chromium. The last two rows come from reading every use of the phrase.

| Symptom | Cause | Fix |
|---|---|---|
| With a paused controller, a disk's panel said "safe to pull" for 32 s after `disk undrain`. | The panel lay outside the element that is dimmed, and on a phone it covers the error. | The panel has its own banner and shares the page's timeout. An outdated page hides all advice to pull. |
| Listed disks held data again within 2 s of another failure. | The page omitted `disk remove`, without which a drained disk is still the last choice of target. | `describe_pull_steps` gives the page and the commands the same steps. |
| After the removal, the rack and the serial number were gone. | Removed disks were not listed. | The page keeps them for seven days. |
| A phone showed 7 of 18 disks, with no sign of more. | A scrolling box without a scroll bar | The list has a count, and on a phone its full height. |
| Only `disk list --safe-to-pull` knew that a rolled-back map proves nothing. | The check was in that command. | The controller applies it to every answer, and `disk remove` waits for a confirmed map. |
| A failed drive that was wiped and added again was advised for pulling, by the serial number of a working disk. | Only a reused slot was detected. | `mark_reused_drives` also compares serial numbers, and the steps then say to pull nothing. |

**Rejected.** A shorter timeout alone: any answer about a disk that is not removed can be outdated by the time the operator reaches the
rack. Making `drained` final would take the last target from a repair, and forbid `undrain`.

**Tests.** `test_page_advises_pulling_only_with_current_data_and_after_the_removal`,
`DiskSlotsTest.LostDiskNamesTheDiskThatHasItsDriveOrLocation` and `RollbackTest.UnconfirmedMapRemovesNoDisk`.
