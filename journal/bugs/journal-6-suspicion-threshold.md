# A partition stalled writes beyond the bound of 1 s

**Found by** the fault tests on separate machines, which were not repeated.

**Cause.** A past delay of another member raised the threshold without limit. A connection's delay also started again when it failed.

**Fix.** The threshold is at most 800 ms, unless most machines or members are late. The delay includes the silence before the failure.

**Test.** `ClientPartitionTest.BoundsWriteStallsAfterARecentDelayOfAnotherMember`. The longest write (simulated) took 2,144 ms before,
1,296 ms with the limit alone, and 822 ms with both changes.

**Cost.** A loaded client can suspect a member sooner (not measured).
