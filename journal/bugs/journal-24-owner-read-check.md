# The check of an owner's reads had three exemptions

**Found by** a model that read the tests and their history.

**Symptom.** The simulation checks that a block that the owner has read changes only by its writes. It skipped closed
connections, every change to zeros, and reads before the first write.

**Cause.** The first exemption followed a failing seed. Zeros identify no version, so the monitor could not tell their writer.

**Fix.** Each read of the owner is compared with all earlier reads of its connection, closed or not. A change needs a write in the
history that explains it: one of the owner's generation or, since a read before the first write, one of its host. A trim counts
as of that generation if the owner's client sent it and it had not ended when the generation began.

**Test.** `OwnershipMonitorTest`. None of seeds 1 to 3,000 violates the stricter check.

**Limit.** A delayed write of the owner's own host after a read before the first write passes this check.
