# Storage servers believed the entries that clients offered

**Found by:** An independent tester (a model) of access control and input limits. (access-9, access-7; journal-8 was a documented limit.)

**Symptom.** During an election, a `client` offered entries for extents beyond its volume, which filled every
disk or made `map reconcile` plan 4 billion extents; an entry with 600,000 retained sets, which hung the
servers; or a false epoch, which blocked drains.

**Cause.** A shard that heard from no controller applied an offered entry and its revision as they came.

**Fix.** For a restricted certificate the offer is only a hint. The shard asks the other members that it
names, and applies the entry and revision of one that is at the offered epoch. Bodies are also limited to 16
KiB.

**Rejected.** Bounds on the index and the lists leave false epochs and members. A signature of the controllers
would need a key that every server has before the outage, and a larger lookup.

**Test.** `test_client_can_offer_only_the_entry_of_another_member`.

**Cost.** One more round trip in an offer. While no controller runs, a library client with a `client`
certificate waits for an extent whose new entry has reached no member, or whose lagging member knows the
address of none that has it. Gateways are not affected.

[Every shard now learns all addresses](tenants-1-offer-without-addresses.md).
