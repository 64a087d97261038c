# A short pause of a target discarded its copy

- **Found by** an independent tester (a model) of drains and repairs.
- **Symptom.** With a pause of 500 ms every 9 s, the drain of one extent never ended.
- **Cause.** A client returned its writes to `current`, and the cutover of that cancelled transition freed the
  target's blocks.
- **Fix.** While the extent still needs its drain, the cancelled transition is not cut over. The drain waits up to 5
  s for the target, and prefers a former target to a new one.
- **Test.** `InterruptedMoveTest.RecurringPausesOfTheTargetDiscardNoCopiedBlock`.
- **Cost.** A target that stays slow delays its moves by 5 s.
