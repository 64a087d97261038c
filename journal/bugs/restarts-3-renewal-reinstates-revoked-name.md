# `certificates renew --all` reinstated a revoked name

**Found by** an independent tester (a model) of restarts and the operator's tools.

**How it showed.** One operator revokes a certificate by its file, without the certificate directory. Another renews all credentials, and
the revoked name gets working ones.

**Cause.** The renewal read only the directory's list of revocations.

**Fix.** It first fetches the cluster's, as a rotation does. Without a cluster it continues with a warning, because expired certificates
reach no controller and must stay renewable.

**Test.** `test_renewal_skips_a_revocation_that_only_the_cluster_records`, which failed without the fix.

**Cost.** One request, or its timeout of 10 s.
