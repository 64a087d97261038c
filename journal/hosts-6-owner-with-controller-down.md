# With a controller down, a host with two addresses was another owner

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** A host took a volume under the address that only one controller saw. While that controller was down, the
host wrote despite `volume fence`, and without a fence it was refused on its own volume.

**Cause.** The map stored one address, and a new client learned its others only from running controllers.

**Fix.** A claim stores the owner's aliases: its name at each controller, and for a controller that has not answered, the
source address of the route to it (a prediction). A client is that owner if a controller sees it under the stored name,
and none sees it under another. A stored prediction identifies a fenced owner by itself, and an owner only if the client
also predicts the owner's name. Matching the client's source addresses alone was rejected: two hosts with one private
address would be one owner.

**Test.** `HostAddressTest.*`. Three fail without the aliases; `HostsWithOnePrivateAddressAreTwoOwners` guards the rejected design.

**Cost.** A tagged field in the record of a volume whose owner has several names. CPU not measured.

**Limits.** A host behind address translation, or one that reaches a controller over loopback, has no prediction for that route.
It is not recognized if no controller that answers it now has answered it at one of its claims
(`FenceCoversATranslatedAddressThatNoClaimHasShown` is expected to fail). A host whose untranslated route has
the address of a fenced host is refused while that route's controller is down.
