# A refused session wrote after `volume unfence` (connectors-11, core-3)

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** A session of a fenced host got `EPERM`. After the unfence and a restart of its gateway it wrote, so the volume had its later writes without the refused ones.

**Cause.** Only the gateway's memory had the refusal. A claim that was refused for another owner had the same gap.

**Fix.** The record lists every refused token that can reconnect. [The options](../running-writers.md).

**Test.** `RunningWriterTest.SessionOfAFencedHostStaysRefusedAfterTheUnfence`, `OwnershipMachineTest.RefusedClaimMakesItsTokenIneligible`.

**Cost.** Such a refusal is a commit.
