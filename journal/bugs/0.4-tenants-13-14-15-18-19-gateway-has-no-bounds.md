# One certificate exhausted a gateway, or acted with its rights (tenants-13, -14, -15, -18, -19)

**Found by** an independent tester (a model) of tenants and roles.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| 18 | 400 connections took 1.6 GiB, and 990 took all descriptors. | Each connection had 4 MiB outside the budget, and their number had no bound. | `ClientLimits` admits 1,024 connections for each name, or a quarter of the descriptors. Only 64 get 4 MiB, and the others 128 KiB. |
| 19 | Another tenant's read of 16 MiB waited for over 30 s. | Requests held their memory while they waited for `volume limit`. | Once half of a budget is in use, a read or write of a limited volume waits for the limit first. |
| 14 | One name made 48,000 to 93,000 opens in 20 s. | The controllers see only the gateway's certificate. | The gateway applies the same token bucket. It waits, because NBD has no temporary refusal. |
| 13 | A refused open was in no log. | The gateway refused it without asking a controller. | It sends the refusal with `append_audit`. |
| 15 | A reader listed the snapshots of another tenant's volume through a group's name. | The gateway resolved the name with its own rights. | Only a volume of that name counts. |

For 19, waiting before every request would be simpler. But the gateway then stops reading a limited connection after its first request, so a flush waits too,
and a client's close stays unseen behind its queued writes. With the threshold, one connection alone behaves as before.

For 18, one low limit of connections would also bound the memory, but a host with hundreds of volumes needs that many.

**Tests.** `test_tenant_bounds.py`.

Connections that have not selected an export need no certificate, so they count for their host, which may have 4,096.

Controllers and storage servers have [a bound of their own](../rpc-memory-of-a-certificate.md).

**What remains.** Trims wait for a limit with their 64 KiB each. A tenant with many certificates has the bounds of each.

The first fix left out zeroings with `NO_HOLE`, and a tester of the fixes (a model) filled the gateway with them (tfix2-4). They now wait for all their parts first. `test_zeroings_that_wait_for_a_limit_leave_memory_to_others` covers that.
