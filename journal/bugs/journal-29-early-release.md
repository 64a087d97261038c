# A volume was released although its owner had another connection

**Found by** the project, as a known gap; an independent tester (a model) showed that it needs no fault.

**Symptom.** The owner opened through a second gateway and closed the first at once. Another host took the volume in
11 of 20 tries.

**Cause.** The report of a new connection could follow its open by 10 ms and a round trip.

**Fix.** A writable open of an ordinary volume returns once every controller that is not down has answered a report
that lists it, or after 250 ms.

**Test.** `OwnershipRetentionTest.ConnectionCountsAsSoonAsItsOpenReturns`.

**Cost.** By design, up to 10 ms and one round trip for each such open, and 250 ms while a controller is silent.
