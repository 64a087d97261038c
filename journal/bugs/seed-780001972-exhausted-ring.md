# Writes waited 4 s for an exhausted ring (seed 780001972)

**Found by** the cluster simulation: a write exceeded an `io_timeout` of 2 s on idle disks, 8 s after the last fault.

**Cause.** A full ring moves its oldest frames to its end. Each such relocation needs a mark, so it frees one frame less than it takes.
Four spare frames thus suffice for 3 + 2 + 1 consecutive ones. The ring of 28 frames had seven, the first part of the very write that waited, and so
nothing could release them. The writers waited for `full_timeout`. The frames of a hung disk have the same effect.

**Fix.** A ring that has no room for a relocation stalls as soon as a frame waits, and the writes become direct.

**Rejected.** Admitting a run only if all of it fits does not help beside a hung disk. More spare frames would take the ring's capacity.
From 96 frames on, the spare ones move 66 or more consecutive frames, which exceeds the share of two disks.

**Test.** `SmallRingTest`: the longest write takes 0.15 s instead of 4.1 (simulated).
