# A disk hosts rings before its addition is registered (open)

**Found by** seed 541000812 of the cluster simulation, as a run that did not recover. All figures are simulated.

**Symptom.** Two members of an extent died. The server of the third crashed 2 s after a `disk add` that had reached no controller. All three of its disks then opened as salvaged, and the extent
waited for `accept-salvage`, although the repeated `disk add` had returned the ring. No write was lost.

**Cause.** A store offers its ring as soon as it opens, and the server's other disks bind to it. The next process opens an added path only if its registration was committed, so it does not find that ring.

**Options.** Neither was tried: the bug was found half an hour before the release's last change, and both alter how every disk opens.

| Option | What it needs |
|---|---|
| An added disk hosts no ring until it is registered. | A further state of a ring in the engine. A recorded disk must still offer its ring before its registration, for the replay. |
| The server stores the path before it opens the disk. | A refused addition must remove it again, also after a crash. |

**Test.** `InterruptedAdditionTest` is an expected failure. It also checks that repeating the command replays the ring.
