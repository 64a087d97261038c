# A clean close did not release the volume (client-6, client-7)

**Found by** an independent tester (a model) of the library.

**Symptom.** The host remained the owner after a connection had died during its first write, or when a program closed
during a controller restart.

**Cause.** The cancelled write left a generation in the session that the map never had, and the release named it. In
the second case, destroying the client cancelled the release.

**Fix.** A request that only checks the held generation no longer changes the session. The library's last handle waits
up to `io_timeout` for its releases, and logs an error if one is incomplete.

**Test.** `OwnershipRetentionTest.CancelledFirstWriteDoesNotPreventTheRelease` and
`ReleaseOutlastsAControllerOutageOrIsReported`.

**Cost.** Closing a client that has written takes `io_timeout` while all controllers are down.
