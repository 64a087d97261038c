# One lagging server served a former name with its peers' data

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** One server was cut off from the controllers, and `volume rename` or `delete` exited with 0. The former
hospital's library still read the volume, including blocks that the new hospital had written.

**Cause.** The commands assume that a read needs a majority of replicas that accept the name. A client can also ask one
replica to settle or repair a block, and that replica asked its peers with the storage role and without a name.

**Fix.** Such requests carry the name under which the replica has authorized the client. Peers that know another name
refuse to promise and to supply data.

**Test.** `VolumeNameTest.OneServerWithTheFormerNameGetsNoDataFromItsPeers`.

**Cost.** The name in three more kinds of request; CPU not measured.
