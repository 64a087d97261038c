# Revocations without an effect, or undone by a rotation

**Found by:** An independent tester (a model) of the control plane.

**Symptom.** `revoke --certificate ca-cert.pem` reported success and changed nothing. `rotate reissue` gave a
revoked name working credentials.

**Cause.** The command revoked the serial of any file, but processes check only the peer certificates of the
cluster's authority. The certificate directory knew of no revocation.

**Fix.** The file must be a peer certificate of a trusted authority, which also refuses those of etcd and of
other clusters. `revoke` and the checked rotation steps record revoked serials in `pki/.revoked`; rotations
and `renew --all` skip those credentials.

**Tests.** `tests/integration/test_revocation_commands.py`.

**Cost.** None. `renew --all` and a forced rotation ask no cluster, so they miss a revocation that was made
without the directory or by release 0.2.
