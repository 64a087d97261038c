# A gateway that had missed the fence of a shared volume refused later writers

**Found by** an independent tester (a model), with a checker of histories. Release 0.4 has the bug too. No data was lost.

**How it showed.** A gateway has a shared volume cached, and is cut off from the controllers during `volume fence`. Each new connection opened as writable, and its writes got
`EPERM`. So did a token from after the fence, which then wrote through another gateway.

**Cause.** An open without controllers uses the cached record. `SharedSession` took its generation from that record, and judged the token by it.

**Fix.** Such a writable open fails as `unavailable` if a replica reports a higher generation than the record, or if the token's limit exceeds the record's `last_claim`.
The responses that confirm the name already contain the generation, so no request is added.

**Tests.** `GatewayThatMissedAFenceOpensNoSharedVolumeForWriting` and `TokenThatIsLaterThanTheCachedRecordOfASharedVolumeNeedsAController` fail without the fix.
In the tester's case on real processes, every such open now fails in the handshake, and the later token writes through the other gateway.

**Cost.** Until a controller responds, that gateway serves the volume only to new connections that ask for read-only access.
