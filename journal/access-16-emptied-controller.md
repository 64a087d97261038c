# An emptied controller obeyed a revoked operator (partly open)

**Found by** a developer (a model), as a limit of the [spread of revocations](access-2-revocations-follow-keys.md).

**How it showed.** With etcd and the controllers' data directories empty and all storage servers stopped, a revoked operator
revoked the certificate of the valid one.

**Cause.** Nothing that such a controller can reach knows the revocation.

**Fix.** While its map has no disks, a controller gives an operator only the status until a storage server has sent its serials.

**Open.** It still completes the handshake, and believes a revoked storage certificate, whose holder can thus end the wait.
No fix exists: the controller's state equals that of a new cluster, which must accept its first server. It has no key, volume or
disk record at that time.

**Rejected.** Taking serials from gateways helps only while one runs, and lets a stolen gateway certificate revoke all others.

**Test.** tests/integration/test_revocation_after_map_loss.py, where the test of the handshake is expected to fail.

**Cost.** With TLS, commands other than `status` and `disk list` need one running storage server in a new or emptied cluster.
