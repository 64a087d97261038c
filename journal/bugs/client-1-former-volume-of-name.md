# A gateway without controllers served the former volume of a name (client-1, access-12)

**Found by** independent testers (models) of the clients and of access control.

**How it showed.** A gateway that had opened `scans` was cut off from the controllers, and the name
went to another volume. New connections read the former volume, by then another hospital's.

**Cause.** After 1 s without a controller, the client used its cached id for the name unchecked.

**Fix.** Such an open asks a read quorum of the volume's first extent, whose replicas
[check the name](access-1-connection-outlives-name.md). That alone fails if two of these servers are
on the gateway's side of the partition. A rename or deletion therefore records the extent's disks
under `released_names/NAME`, and no volume gets the name while two of them have not reported that
revision. Waiting in the rename would not do, since the name is free even if that command fails.
Refusing all opens without controllers would have broken a promise.

**Tests.** `VolumeNameTest.IsolatedGatewayLosesARenamedVolume`,
`VolumeNameTest.NameIsNotReusedWhileAReadQuorumIsUnawareOfItsRelease` and `RandomNameTest`.

**Cost.** An open without controllers needs two replicas of the first extent. A name that was
released while two of those were offline stays unusable until one returns or is marked as failed.
