# An emptied controller obeyed a revoked operator (partly open)

The open part was [fixed later](../bounds-on-revoked-certificates.md).

**Found by** a developer (a model), as a limit of the [spread of revocations](access-2-revocations-follow-keys.md).

**How it showed.** With etcd and the controllers' data directories empty and all storage servers stopped, a revoked operator
revoked the certificate of the valid one.

**Cause.** Nothing that such a controller can reach knows the revocation.

**Fix.** While its map has had no volume, and has disks of fewer than three servers, a controller gives an operator only the status
until three storage servers have sent their serials. The first version waited for one server, or one disk. A server that had been
stopped during the revocation, or was reinstalled, then ended the wait, and the revoked operator revoked the valid one.

**Open.** It still completes the handshake and gives the status, and three servers that all lack the revocation end the wait.
No fix exists: the controller's state equals that of a new cluster, which must accept its first servers.

**Rejected.** Taking serials from gateways helps only while one runs, and lets a stolen gateway certificate revoke all others.

**Test.** tests/integration/test_revocation_after_map_loss.py, where the test of the handshake is expected to fail.

**Cost.** With TLS, commands other than `status` and `disk list` need three running storage servers in a new or emptied cluster.
