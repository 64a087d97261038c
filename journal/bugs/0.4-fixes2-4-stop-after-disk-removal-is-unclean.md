# A stop after the removal of a dead disk was reported as unclean (fixes2-4)

**Found by** an independent tester (a model), on real processes. It was a regression of the fix for writelog-7.

**Symptom.** After `disk remove` of a dead hard disk, the server's next SIGTERM logged `a disk still needs the write log`.

**Cause.** The server read the list of its removed disks only at its start and for a few commands. Heartbeats cover only open disks.

**Fix.** While a closed disk can need the log, the server fetches that list every second. A stop beside such a disk waits up to 2 s for the next answer.

**Test.** `test_stop_after_the_removal_of_a_dead_disk_is_clean`.

**Cost.** One request a second from each server with such a disk. An unclean stop takes at least 2 s. If no controller has answered since the removal, the stop still counts as unclean.
