# A server that restarted without a path to its peers left its extents at two copies

**Found by** an independent tester (a model) that checked clients' requests against every promise.

**Symptom.** One of six storage servers restarted behind a firewall that dropped only its traffic with the other five. It stayed
`online`, and after 110 s its extents still had `min_copies=2` and no move. If they had been written during the outage, their
moves returned to that server and stayed blocked. That breaks P37.

**Cause.** A controller relayed version tables only for a moving extent, so the replicas stayed unverified. Nothing replaced a
member of `current` that could not fetch its missing blocks.

**Fix.**

- Tables are relayed outside a move too, once the connection has been down for 10 s. A complete replica is then verified without
  a move. A failed relay suspends these relays of the shard for 10 s, which bounds the requests of a cold start and the waits
  during an outage of the controllers.
- A member of `current` asks for its replacement if its synchronizations have failed for 10 s while both other members answered
  only through a controller. It uses the existing request of a replica that cannot store its blocks.

A controller-side timeout for unverified replicas was rejected without a trial: it would also move the extents of a large server
that verifies slowly. A relayed table is evidence of a partition, and a plain restart produces none.

**Tests.** `DyingDiskTest.CompleteMemberThatRestartsWithoutPeerLinksIsVerifiedWithoutMove` and
`DyingDiskTest.OutdatedMemberThatRestartsWithoutPeerLinksIsReplaced` fail without the fix. On real processes, both variants of the
tester's script passed 2 of 2 runs, in 21 to 25 s including the cluster's start.

**Cost.** No format or quorum rule changes. A partition of more than 10 s copies the whole of each extent in which the server has
missed a write. A replica does not ask for its replacement while the transition has another evicted disk, because it could
alternate for ever with a full substitute. That extent waits for the partition's end, as before.
