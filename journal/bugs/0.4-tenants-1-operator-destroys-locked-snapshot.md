# An operator certificate alone destroyed a locked snapshot (tenants-1)

**Found by** an independent tester (a model) of tenants and roles.

**Symptom.** The holder revoked the three servers of an extent, and ran `disk fail --force`, `volume accept-loss` and `disk remove`. The locked snapshot was `damaged` after 10 s,
and the intact drives were refused as removed.

**Cause.** A lock guarded only deletion. The guard of `disk fail`, that a disk is in service, ends with a revocation.

**Fix.** `accept-loss` is the first step that cannot be undone, and `disk remove` refuses the disks before it. It now refuses an operator while the volume has a locked snapshot.
A controller's credentials may run it, because their holder can rewrite the map anyway.

| Option | Why not |
|---|---|
| Refuse everyone until the lock ends | After a real loss, a lock of years would keep the extent unwritable and the failed disks listed. |
| A flag | A thief passes it too. |
| Let a removed disk return | The accepted zeros would have been read and overwritten by then. |
| An operator certificate that lists volumes | It would look like a restriction, and be the opposite. |

A tester of this fix found two more such steps: the acceptance of unconfirmed extents after a loss of the map, which is a request to reconcile, and the forced removal of a
write log's device, after which only `accept-salvage --force` remains. All three now use `check_may_give_up_data`.

**Tests.** `test_only_a_controller_gives_up_*`.

**Cost.** The `controller` role may now send these commands, and the listings that they need, to another controller. A stolen operator certificate can still stop the service, until the servers get new credentials.
