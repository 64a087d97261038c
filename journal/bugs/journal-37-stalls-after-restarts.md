# Requests stall after an attachment's restart or a power loss (journal-37, open)

**Found by** the attachment tests and `bench/failover/measure_partial_faults.py`, on release 0.2.

| Symptom | Cause |
|---|---|
| Requests wait about 4 s after the serving process of an attachment is killed | The kernel resends them only [when their timer fires](../trash-and-attachments.md#attachments). |
| Writes wait up to 3.6 s after all servers have restarted | The disks verify their extents, and first serve the requests of the outage. |

No request fails. No fix was tried, no test limits these times, and they were not measured on 0.3.
