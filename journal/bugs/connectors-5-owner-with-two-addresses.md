# A host with two interfaces had two owner names

**Found by** an independent tester (a model) of the connectors.

**Symptom.** 7 to 13 of 20 restarts of the only writer were refused, and the host wrote after `volume fence`.

**Cause.** The name contained the address that the answering controller saw.

**Fix.** Each controller tells the client that address, and the client sends all of them with its claims, releases and
reports. The controller uses the one that the record lists as fenced, or else as the owner. A machine id was not used,
because containers and cloned images share it.

**Test.** `EvictionTest.HostWithTwoAddressesIsOneOwner`.

**Cost.** Tagged fields on the wire. An address is unknown to a new client while every controller that sees it is
down.
