# A client could not write while no controller ran

**Found by:** An independent tester (a model) of the fixes to access control and drains.

**Symptom.** A server missed the start of a drain, and then all controllers died. A library client with a
`client` certificate could not write 11 to 14 of 64 extents until a controller returned.

**Cause.** A shard confirms such a client's offer with another member. It looked addresses up only for a copy
or repair, so a new member knew none.

**Fix.** With TLS, heartbeats fetch the addresses of all disks, 32 at a time: those of new disks at once, and
all again after 5 minutes. Only confirmations use this table.

**Rejected.** With addresses in the offer, a client could make a server connect anywhere. If the up-to-date
member pushed its entry, clients would need another round, and servers the right to offer.

**Test.** `test_client_can_offer_only_the_entry_of_another_member`, without the repair that had supplied the
address.

**Cost.** Each shard stores the address of every disk. The client still waits if no reachable member has the
entry, or if all that have it changed their address since the last refresh.
