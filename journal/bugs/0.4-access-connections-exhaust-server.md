# The connections of one certificate exhausted a server's memory

**Found by** a model that read the code, and then shown on real processes.

**Symptom.** 40 connections of a `client` certificate that read no responses grew a storage server from 37 MiB to 5.2 GiB.

**Cause.** Each connection had its own limit of 64 MiB, and their number had none. That limit also counted a response of 4 KiB as such, although it keeps a block of 64 KiB.

**Fix.** [One limit for each name and thread](../rpc-memory-of-a-certificate.md), which also has the cost.

**Tests.** `ClientMemoryTest`, `MemoryLimitTest` and `test_connections_of_one_certificate_share_a_memory_limit`.
