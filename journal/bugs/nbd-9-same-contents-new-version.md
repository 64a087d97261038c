# Quick gateway restarts fenced the only owner

**Found by** an independent tester (a model) of NBD.

**Symptom.** `EPERM` or `EIO` after about 1 of 45 gateway kills on a slow link.

**Cause.** A provisional read was confirmed by its version, which an interrupted settling rewrite changes without
changing the bytes.

**Fix.** Provisional reads are compared by the hash of the block, and a connection that has not written settles a
block at once if all members answer.

**Test.** `TakeoverTest.NewVersionOfTheSameContentsRefusesNoFirstWrite`.

**Cost.** A provisional read fetches the whole block a second time.
