# A reserved volume got `ENOSPC` in an approved stop (drains-11, J50)

**Found by** an independent tester (a model), on real processes.

**Symptom.** `maintenance start` approved a stop because of the free space of one server, which held a copy of most extents already. A reserved volume got `ENOSPC` after 12 to 14 overwrites.

**Cause.** The check compared two sums.

**Fix.** For each pair of servers that hold the other copies of a reserved extent, the remaining servers must have room for all extents that can use them.
Simulating one placement was rejected by reasoning: writes choose their substitutes in any order, and a random trial proves nothing about the others.

**Test.** `SubstituteSpaceTest.MaintenanceNeedsRoomOnTheServersWithoutACopy`.

**Cost.** The check can refuse a stop for which an optimal placement exists. It does not count retained versions, or the writes of thin volumes in the window.
