# Two hosts were one owner through loopback

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** Two hosts with one certificate each ran a controller, and resolved their own name to 127.0.1.1. With no
fault, the second overwrote 4 to 6 of 24 volumes that the first owned as `radiology@127.0.0.1`.

**Cause.** The owner's name took a loopback address for a host's identity, although each controller has its own loopback network.

**Fix.** A controller that is reachable from other hosts replaces a loopback address by `localhost.` and its own name. A new owner is
recorded under the address that most controllers see, so that name is used only while no other controller has answered.

**Test.** `EvictionTest.HostsThatReachTheirOwnControllersOverLoopbackAreTwoOwners`.

**Cost.** No format change. An owner that an earlier release recorded under a loopback address no longer matches such a host.
