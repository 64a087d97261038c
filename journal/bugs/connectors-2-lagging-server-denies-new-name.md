# One lagging server refused an authorized client after a rename (connectors-2)

**Found by** an independent tester (a model) of the connectors.

**How it showed.** With one server cut off from the controllers, a volume was renamed or restored.
Writes of a client whose certificate listed the new name failed with `PERMISSION_DENIED`.

**Cause.** The server compared the certificate with the name in its outdated view, and the client
took that refusal as final.

**Fix.** Requests [carry the name](access-1-connection-outlives-name.md) and a revision at which the
volume had it. A server that knows another name and is behind that revision answers `unavailable`,
so the client has its replica replaced.

**Test.** `VolumeNameTest.ServersWithTheFormerNameStoreNothingForTheNewOne` covers that answer. The
simulation has no certificates.

**Cost.** The first writes to that server's extents wait for the replacement.
