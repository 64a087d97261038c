# A map loss undid a fence, an accepted loss, a revocation or a drain

**Found by** a reviewer (a model) of the [wait for the disks](journal-13-unstored-restore.md), from reading.

**How it showed.** In simulation, with disks that hang for 2 s and a power loss after the command, the rebuild undid a fence, both
kinds of accepted loss and, with 66 disks, a drain. On real processes, `certificates revoke` exited with 0 while all servers were stopped.

**Cause.** These commands did not wait for a commit. The disk commands waited for any two servers, although only a
disk's group stores its record.

**Fix.** They wait, and separately for each group and for the members of each accepted extent. A disk commits the entry of an
accepted loss at once. `revoke` records the revocation in the certificate directory before it reports the error.

**Test.** tests/simulation/unstored_change_test.cc and `test_revocation_that_no_disk_stores_is_enforced_but_fails`.

**Cost.** One journal commit in each command's latency (not measured), and a tagged field in the answer to a revocation.
