# An approved window blocked all writes

**Found by** an independent tester (a model), on real processes.

**Symptom.** With one of three racks offline, `maintenance start` approved the stop of a second. Writes then waited.

**Cause.** The assessment counted the remaining servers, but a write set also needs two racks.

**Fix.** It asks `Placement::needs_two_racks`, and counts the remaining racks.

**Test.** `RefusesOutageThatLeavesOneOfThreeRacks`.
