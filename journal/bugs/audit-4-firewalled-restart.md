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

A controller-side timeout for unverified replicas was rejected without a trial: it would also move the extents of a large server
that verifies slowly. A relayed table is evidence of a partition, and a plain restart produces none.

**Test.** `DyingDiskTest.CompleteMemberThatRestartsWithoutPeerLinksIsVerifiedWithoutMove` fails without the fix. No format or quorum rule changes.

## Open: a member that has missed writes

Its extents report two copies until the partition ends. The member still holds the older blocks, and a substitute the newer ones.
`OutdatedMemberThatRestartsWithoutPeerLinksIsReplaced` is expected to fail.

**A fix was undone.** The member asked for its replacement after 10 s with only relayed tables, and the script passed. An independent tester
(a model) of that fix showed that, on disks 70% full, the copies of whole extents took reserved space and the repair reserve within the
grace period, so a reserved volume got `ENOSPC` (blocks-2). It also missed an MTU mismatch, which lets tables pass but no blocks (blocks-3).
A fix needs a planned move that the leader starts after the grace period.
