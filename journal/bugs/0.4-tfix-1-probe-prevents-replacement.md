# The probe of a refusing server prevented its replacement (tfix-1)

**Found by** an independent tester (a model) of the [probes without data](0.4-drains-7-snapshots-7-refused-write-is-stored.md#four-further-cases), on real processes. No release has the bug.

**Symptom.** One controller was down, and one server could not reach its peers. The writes of a `client` certificate timed out after 30 s in 3 of 3 runs; they had taken at most 1.8 s.

**Cause.** That server refuses writes, but grants leases. The attempt ended after the probe and blamed a member that it had not asked, which restarted the time after which a refusing member is replaced.

**Fix.** A successful probe leaves the blocking member unchanged, and the same attempt goes on with the write.

**Test.** `LayerLeaseTest.MemberThatRefusesOnlyWritesIsReplaced`.

**Cost.** Until that replacement, each attempt sends its data to the other members again.
