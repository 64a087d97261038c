# Certificate commands widened access silently (tenants-16, -25, -26)

**Found by** an independent tester (a model) of tenants and roles.

| Id | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| 16 | `rotate reissue --force` gave a revoked name a valid certificate. | `--force` skipped the fetch of the revocations together with the checks. | It fetches them, and warns if it cannot, like `renew --all`. | `test_forced_rotation_skips_a_revocation_that_only_the_cluster_records` |
| 25 | The prefix `acme` was issued beside `acme2-`, and deleted `acme2-scans`. | Nothing compared prefixes. | `certificates issue` refuses a pair whose shorter prefix ends with a letter or digit. | `test_prefix_that_covers_another_by_accident_is_refused` |
| 26 | After an upgrade from 0.3, new names were readable in etcd's files, and nothing said so. | That certificate directory has no map key. | `cluster up` adds the key of a local cluster. A fleet gets only the health check `plaintext_map`. | `test_restart_introduces_the_key_of_a_cluster_of_0_3` |

For 25, matching prefixes only at separators would take volumes from issued certificates.

For 26, a controller without the key serves nothing once another one uses it. `cluster up` therefore installs it only while no controller runs. It does nothing during a rotation,
whose new authority would lack the key, or if a controller has other keys, which it would overwrite.

A tester of the fixes (a model) lost a map with that: after an abandoned upgrade, a rotation by 0.3 deleted the authority's copy of the key, and a later rotation overwrote the controllers' copies.
Renewals and rotations now keep every key that a controller has. The test is `test_rotation_keeps_a_key_that_only_the_controllers_have`.

**26 stays open for a fleet**, whose certificate directory is outside its machines. These ways were worked out on paper, and not built:

| Source of the key | Why not |
|---|---|
| A secret that the controllers of 0.3 already share | There is none. Each has its own private keys, and etcd sees everything else. |
| `fleet prepare` or `certificates renew` | Credentials are installed one machine at a time, so the first controller would stop the others. Two passes avoid that, and are the rotation. |
| One controller creates it, and seals it in etcd for each controller's certificate | A renewal replaces the private key, and the map would be lost with it. |
| One controller creates it, and sends it to the others | It would exist only in their state directories, which may be emptied today. Controllers of 0.4.0 could not read the map. |

`test_upgrade_without_the_certificate_directory_encrypts_the_map` is the expected failure.
