# The relief of overfull disks stalled (drains-8, drains-13)

**Found by** an independent tester (a model), on real processes.

**Symptom.** In a pause, no extent reached the new disks in 45 s. Beside an unwritten volume of 32 GiB, 6 to 13 of 21 moves ended in 90 s.

**Cause.** A storage server took every copy below the priority of repairs for a paused one. The leader does not know which extents are empty, gave up a move
when it had drawn one, and paused for 2 s after a round without a success.

**Fix.** The request has the tagged field `ignores_pause`. After an empty extent, a move tries the next of up to 512 other extents of its source.

A rebalancing move that waited for an idle scheduler also hid its extent from that scheduler, so a client's transition got no cutover during a storm.
It now takes the extent only when it starts. That was found by reading, and has no test.

**Test.** Both tests of `MakingRoomTest` fail without the fix. Both scripts passed with it, and were removed.

**Cost.** One size query for each empty extent that is drawn. A server of release 0.4.0 still pauses these copies.
