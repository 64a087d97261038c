# `revoke` omitted a cut-off gateway and controller

**Found by:** An independent tester (a model) of access control and input limits.

**Symptom.** `certificates revoke` named no unconfirmed process while a cut-off gateway still served the
certificate.

**Cause.** A controller expected confirmations only from the servers in the map and from the gateways that it
had heard from since its start, and none from other controllers.

**Fix.** It also expects the gateways in the map, by process name, because gateways can share a certificate.
Followers report the digest of each controller, which confirms the other controllers.

**Test.** `test_revoke_names_stopped_gateway_and_controller`.

**Cost.** With a stopped process, the command waits 4 s instead of 2 s, because a confirmation now includes a
flush.
