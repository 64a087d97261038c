# A restored controller obeyed a revoked operator

**Found by** an independent tester (a model) of map rebuilds.

**How it showed.** etcd and the controllers were restored from images that preceded a revocation. Before any storage server ran, the
revoked operator read the audit log and revoked the valid operator.

**Cause.** The [wait for the servers' revocations](access-16-emptied-controller.md) applied only to an empty map.

**Fix.** On a map that the servers have not confirmed, a command waits until a server has sent its revocations. A server whose serials
the controller has ignored does not count.

**Test.** `test_restored_controller_runs_no_command_before_a_server_reports`, which failed without the fix.

**Cost and limits.** With TLS, a controller that starts without any storage server runs only `status` and `disk list`. One server that
lacks the revocation ends this wait. Requiring three would also refuse `evac disk fail` beside the last server of a cluster of three,
and allowing only that command would protect nothing, because it makes the one server suffice to confirm the map.
