# A rollback to a former membership revived a discarded write if the record space was full

- **Found by** an independent tester (a model) of recorded histories.
- **Symptom.** That of [history-4](history-4-rejoined-disk.md): 32 of 48 zeroed blocks returned a former owner's data.
- **Cause.** A disk recognizes a former membership by its stored entry, which a full record space omits.
- **Fix.** A restarted member that a transition has added reverts its fenced versions above the read floor. They are
  neither saved nor visible, so the rule needs no evidence of a former membership.
- **Rejected on paper.** Counting such a replica as salvaged: a power loss would stop every extent without stored entries.
- **Left.** If a second member restarts at the same time, there is no read floor. The union rule then cannot tell this
  version from one that a read has returned, and copies it. That was [fixed later](union-rule-after-takeover.md).
- **Test.** `TakeoverTest.RestartedMemberThatCanHaveRejoinedKeepsNoFencedWriteOfItsOwn` fails without the fix.
- **Cost.** A second synchronization of such an extent; not measured. It needs format 3, and changes no format.
