# A slow member blocked the drain of another

- **Found by** an independent tester (a model) of drains and repairs.
- **Symptom.** On three servers, a flagged disk did not drain to an empty disk of its server.
- **Cause.** The slow member made the move a repair, which had no target.
- **Fix.** A repair that can replace no member drains the flagged one, unless evacuation is paused.
- **Test.** `ThreeServerDrainTest.SlowMemberWithoutReplacementDoesNotBlockADrain`.
- **Cost.** None.
