# A restarted gateway or server forgot a revocation

**Found by:** An independent tester (a model) of the control plane.

**Symptom.** A gateway that restarted while it reached only a controller without etcd served reads and writes
to a revoked client.

**Cause.** Servers and gateways kept revocations in memory, and trusted the first answer after a start, even
from a controller with an outdated or new map.

**Fix.** They store the serials in their data directory before they confirm them, and load them before they
listen. The first answer, which covers the revocations during a stop, needs a map that etcd confirms.

**Tests.** `test_restarted_gateway_keeps_revocations` and
`test_emptied_controllers_learn_revocations_from_restarted_servers`.

**Cost.** A gateway needs a writable `data_directory`, by default the state directory of systemd. Without one
it enforces revocations, but `revoke` names it as unconfirmed. A damaged file stops the process at its start,
as it does a controller.
