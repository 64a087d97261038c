# A fenced client wrote by omitting its generation

**Found by** an independent tester (a model) of certificates and access.

**Symptom.** A fenced certificate replaced the owner's block with a hand-made request, whose version then fenced every
later owner.

**Cause.** Replicas believed the generation and the version of any peer.

**Fix.** For a `client` certificate, the shard's copy of the volume record must confirm the generation and name the
certificate as the owner, and the version must be of that generation. This also covers the siblings: guessing the
present generation, marking the write as a write-back, and raising the generation with a read. Gateways and operators
remain trusted.

**Test.** `tests/integration/test_forged_writes.py`.

**Cost.** The first write of such a client waits until the shards have the new record, and its reads of another
owner's unfinished write take the detour through a replica.
