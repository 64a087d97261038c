# Restored or emptied etcd members accepted a revoked controller (partly open)

The open part was [fixed later](../bounds-on-revoked-certificates.md).

**Found by** an independent tester (a model) of the runbook.

**Symptom.** After all three members were restored from an earlier image, a revoked controller's credentials could read and write
the map until `evac map reconcile`, although the other controllers knew the revocation.

**Cause.** A launcher knew only the serials in the map and in `revoked.crl`, and both are in etcd's data directory.

**Fix.** Each controller writes the revoked serials that the map lacks under `revoked_serials/`, which the launchers enforce too.
`revoked-serials` has no roles, so all of them are written. The commit starts a timeline, so it cannot hide a rollback.

**Rejected.** Keys under `revocations/` would be copied to the disks, and replace the records there that have the role and name.

**Open.** Such members accept the certificate until a controller that knows the revocation has reached them. They cannot wait for
one: a restored member cannot tell that its list is old, nor a valid controller from the revoked one.

**Tests.** `test_etcd_refuses_revoked_controller_before_the_map_is_rebuilt` fails without the fix.
`test_restored_etcd_refuses_revoked_controller_without_controllers` is expected to fail.

**Cost.** One key for each missing serial, which is never deleted. etcd's connections break once for every 127 of them.
