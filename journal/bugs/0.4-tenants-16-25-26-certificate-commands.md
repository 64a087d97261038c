# Certificate commands widened access silently (tenants-16, -25, -26)

**Found by** an independent tester (a model) of tenants and roles.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| 16 | `rotate reissue --force` gave a revoked name a valid certificate. | `--force` skipped the fetch of the revocations together with the checks. | It fetches them, and warns if it cannot, like `renew --all`. | `test_forced_rotation_skips_a_revocation_that_only_the_cluster_records` |
| 25 | The prefix `acme` was issued beside `acme2-`, and deleted `acme2-scans`. | Nothing compared prefixes. | `certificates issue` refuses a pair whose shorter prefix ends with a letter or digit. | `test_prefix_that_covers_another_by_accident_is_refused` |
| 26 | After an upgrade from 0.3, new names were readable in etcd's files, and nothing said so. | That certificate directory has no map key. | The health check `plaintext_map` names the rotation that adds one. | `test_rotations_introduce_and_replace_the_key` |

For 25, matching prefixes only at separators would take volumes from issued certificates.

For 26, the map stays plaintext until the operator rotates. A controller cannot make the key itself: the others could get it only through etcd, which must not see it,
and one that lacks it serves nothing. The known issues had advised `evac key rotate`, which concerns only the disks.
