# A drain freed an intact last copy after a passing fault (media-2, journal-15)

**Found by** an independent tester (a model) of faulty media. The timeout was a documented limit.

**Symptom.** A flagged disk with the last copies returned zeros for 3 s, and its drain turned 64 of 64
blocks into lost blocks. A sector that was unreadable for longer than the grace period went the same way.

**Cause.** A member that leaves reported a block as corrupt at once after the same wrong bytes, and after
the grace period for read errors. Its peers then stored lost blocks, and the cutover freed the slot.

**Fix.** [The earlier design](../unreadable-blocks.md) rejected the operator's confirmation so that drains
end unattended. Any timeout only moves the loss, so that option is now chosen. A leaving member hides every
corrupt block that has a slot, until `evac disk accept-loss`. A lost block has no slot and blocks nothing.
The acceptance names the blocks and versions that are corrupt at that time, so it covers no others.
The other members of a blocked move finish their copies.

**Tests.** `LastCopyTest.KeepsDrainingMembersWhileTheyReturnWrongBytes` and
`SynchronizationTest.KeepsUnreadableLastCopyBeyondGracePeriod`; both fail without the fix. Tests that
expected the drain to give a block up now run the command first.

**Cost.** A drain with a block that is really lost needs the operator. If the other two disks have failed
and the survivor is slow, all I/O to that extent waits for the operator too. No format changes.

A repair completes without the `failed` members, which become
[former holders](moves-1-returning-disk-frees-last-copy.md).
