# A disk that could not store its replay never opened (writelog-1, writelog-4)

**Found by** an independent tester (a model) of the write log.

**Symptom.** After a crash, a nearly full disk whose volume once had a snapshot failed each opening with `no slot is free`. So did a disk that
reads well but fails its writes, with `cannot write the journal`. If that hit the last copies, the volume stayed unavailable.

**Cause.** The opening had gained a mandatory write. It also knows no snapshots, so it kept the older version of each overwritten block, for which the write had taken no space.

**Fix.** The replayed frames enter the same table as logged ones, and the opening runs one ordinary round of destaging. If that fails, the disk opens with them in memory,
keeps its bindings, and repeats the round. Those rounds first free the versions that the layers do not need, so a disk that release 0.4 has left without a free slot recovers too.
A disk that cannot record a new ring in its superblock now opens without it.

| Option | Result |
|---|---|
| Record in each frame that it replaces the lower layer | It changes the format, and helps neither an existing ring nor an unwritable disk. Not built. |
| Mark the disk as salvaged if a frame in memory is damaged | Its last copies would wait for an operator. Such a frame reads as `corrupt` instead. Not built. |
| Open also if a ring is missing and the salvage mark cannot be stored | The next opening could replay a discarded write into a disk that counts as intact. That disk still waits, for its ring or for a successful write. |

The frames get new numbers in memory, so a drop cancels all frames of its extent. Spin showed that a reversion must also wait for a frame that the journal already supersedes.

**Test.** `LogReplayTest`, `FullDiskReplayTest`, `WriteLogCrashTest.KeepsEveryReportedVersionOfDiskThatCannotStoreItsReplay`, and `DEFERRALS` in `write_log.pml`.

**Cost.** None on the data path. Such a disk can show a frame of the ring's last request before its mark. If the ring's host cannot write either, and the frame is damaged
before the next crash, that copy of an unacknowledged write is rolled back; its replica is then unverified.
