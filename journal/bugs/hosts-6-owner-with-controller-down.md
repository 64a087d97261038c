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

## Translated and loopback routes

**Found by** reading this fix. Such a route has no prediction, so a fenced host wrote through a controller that had answered none of its claims.

**Fix.** While a controller has not answered, the aliases include the source addresses of all routes. Equal sets identify a fenced owner,
unless one controller has seen the two under different names.

**Test.** `FenceCoversATranslatedAddressThatNoClaimHasShown` and `FenceCoversALoopbackRouteThatNoClaimHasShown`. Not run on real processes.

**Cost.** A tagged map field. Another host with the fenced one's certificate and source addresses is refused until a controller answers that
has seen both. So is a host whose untranslated route has the address of a fenced host, while that route's controller is down.

## Hosts with one private address

**Symptom.** While only controllers ran that had never seen it, an owner with two translated addresses was refused. So was the successor of a fenced
owner with the same private address. By their addresses, such a controller cannot tell those two cases apart.

**Fix.** Source addresses carry a hash of `/etc/machine-id`. With equal ids, equal source addresses identify the host; with different ids, the translated address must match too.
The boot id was rejected, because a fence must outlast a restart. Without an id, the former rule applies.

**Test.** `ControllerThatWasDownDistinguishesHostsWithTranslatedAddresses`. Not run behind a real address translation.

**Cost.** Clones with one id, certificate and private address are one owner to such a controller. A fenced host that has a new id is another one to it, if it is also seen at a new address.
