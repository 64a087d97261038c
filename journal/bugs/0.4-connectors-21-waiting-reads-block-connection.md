# Reads of an unavailable extent blocked their connection (connectors-21, J60)

**Found by** an independent tester (a model) of clients, on real processes.

**Symptom.** Behind 1,024 reads of 4 KiB from an unavailable extent, a read of a healthy one got no reply.

**Cause.** Each read holds a whole block of the connection's 64 MiB, and the gateway stops reading a connection without memory.

**Fix.** The reads of one extent hold at most as much as all reads leave free (`ExtentReadQueues`). Further ones wait as their headers, and the gateway reads on. They start as if they had only just arrived, so no rule of order changes.
Nothing differs while a connection has at most 32 MiB of reads in progress.

| Other option, on paper | Flaw |
|---|---|
| Cancel the waiting reads, and repeat them | They cannot be told from reads in a slow disk's queue, and each repetition restarts `io_timeout`. |
| A fixed share for each extent | With a half, two unavailable extents take everything. |

**What remains.** The gateway can reach a later request only by storing the earlier ones. So 64 MiB of waiting writes still block the connection, and so do reads beyond the 8,192 headers.
Each further extent takes half of what is free, so ten that get their reads in turn take it all. A read of several extents counts for its first.

**Cost.** One extent has at most 32 MiB of a connection's reads in progress. The headers take up to 320 KiB.

**Tests.** `UnavailableExtentTest`. `ReadsBeyondTheQueuesDelayTheOtherExtents` is the expected failure.
