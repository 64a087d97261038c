# Overloaded disks make busy controllers record running servers as offline

**Found** on [375 virtual servers](../scale-out.md#375-servers-a-collapse), where a mistake of the benchmark put all volumes on a sixth of the disks. **It is open.**

**How it showed.** The controllers recorded 21,000 false `offline` events, the throughput fell to a quarter, and about 1,000 requests a second failed until the load ended. No data was lost, and no read was wrong.

**Cause.** Waiting requests multiply the requests for replacements, the heartbeats and the size of latency reports. Controllers that are short of CPU time then miss heartbeats, and each false event causes more of all three.

**Attempts.** [Three bounds](../scale-out.md#attempts) were built and measured on 36 servers. None ended it.

**Kept.** Every 64 ages in a latency report count as one more report toward the 1,000 a second at which a controller slows its clients. By calculation, that lowers their bytes from up to 20 MB/s to about 0.3. It was measured only together with the other bounds.

**Test.** `ReportPacingTest` covers that part. The collapse itself needs separate machines, and has no test.
