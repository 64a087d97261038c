# A client that had opened 10,000 volumes was fenced while it wrote (clients2-3)

**Found by** an independent tester (a model) of the clients.

**Symptom.** A library client with a `client` certificate opened and closed volumes in turn, and kept writing to one. From about the 10,300th, opens failed. A minute later, another host fenced it as unreachable.

**Cause.** The session report listed every volume that the client had ever opened, to keep its cached records current. It outgrew the 128 KiB that such a certificate may send, and the controllers refused all further reports.

**Fix.** Each report has all sessions, and the next 1,024 of the volumes without one. The library refuses an open beyond 8,192 volumes, the limit of a report is 1 MiB, and an assertion at compile time relates the three.
The closed volumes are not forgotten, because a gateway opens them from its cache while the controllers are down.

The latency report shares the connection and had no bound either. It now omits the statistics of the volumes beyond 896 KiB; its histograms still count their requests.

**Tests.** `ReportSizeTest.*`.

**Cost.** With more than 1,024 closed volumes, the cached record of each is refreshed every 2 s for each 1,024. A controller of release 0.4 still refuses a report above 128 KiB.
