# A guest on a gateway's machine was named by the floating address (connectors-5)

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** After the floating address had moved to the other gateway, every write of a guest on the first machine got `EPERM`.

**Cause.** Linux uses a local destination as the source address, so the owner was the floating address until it moved.

**Fix.** The gateway names a client whose source equals its destination by the machine's primary address in that subnet, which is its source after the move. Treating it like a loopback client was rejected: that gives the address under which the controllers see the gateway, which differs on a machine with two networks.

**Test.** `LocalClientTest`, and `floating_address_refuses_local_guest.py`.

**Cost.** Such a guest changes its name at the gateway's upgrade. IPv6 has no primary address, and is unchanged.
