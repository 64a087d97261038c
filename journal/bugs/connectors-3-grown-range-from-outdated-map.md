# Requests to a grown range failed through a controller without etcd (connectors-3)

**Found by** an independent tester (a model) of the connectors.

**How it showed.** A volume grew while one controller was cut off from etcd. When the other two
paused, the first request to the new range got `EIO` instead of waiting.

**Cause.** The client learned the size from a session report, but its lookups still accepted the
revision of the open. The outdated controller answered that the extent does not exist.

**Fix.** A report that changes the size raises the minimum revision of lookups.

**Test.** `VolumeGrowthTest.ReadOfNewRangeWaitsForAControllerThatKnowsIt`.

**Cost.** None.
