# A returning disk freed the last intact copy of a lost block

**Found by** a developer (a model), as the case that [media-2](media-2-last-copy-freed.md) left open.

**Symptom.** Two disks failed, and one block was corrupt on the third. The repair stored a lost block. A failed disk
returned with that block intact, saw an entry without itself, and freed the extent.

**Cause.** A cutover proved only that the members have every version, but a disk took it as proof that they have the data.

**Fix.** A cutover with lost blocks lists the members that did not answer as `former_holders`. Such a disk keeps its copy,
also if it is chosen as a target again. It sends each lost block to the members that have exactly its version, so no
discarded write can return. It frees the copy once a member has read each of its blocks from the medium.
If the block is unreadable or has another version, the copy stays until `evac disk accept-loss`.

**Tests.** In `blocked_move_test.cc`: `ReturningDiskRestoresLostBlockBeforeItFreesItsCopy`,
`RejoiningDiskRestoresLostBlockBeforeItDropsItsCopy` and `ReturningDiskKeepsUnreadableCopyUntilOperatorGivesItUp`. All fail
without the fix.

**Bugs of the first version.**

- It trusted the members' tables. `spec/freeing.pml` showed that a survivor's table forgets a corrupt block at a restart, so
  the holder freed the last copy. Only the model shows that: in the scripted test, the peers read the block again first.
- copies-1, found by an independent tester (a model) of this fix: a holder that became a target refused table requests, and waited for a
  read quorum. The repair needed its answer, so both waited for ever. It now answers with an empty table, and accepts the union
  rule. `ReturningDiskBecomesTargetOfSoleSurvivor` and `RepairEndsBesideTargetThatKeepsItsFormerCopy` fail without that.
- copies-2, found by the same tester, showed the first of these bugs on the real programs. A review of it found a sibling: a holder
  that kept one block never compared the others again, so it freed those that the members had lost meanwhile. The last comparison
  now reads every block. `FormerHolderRestoresBlocksThatWereDamagedWhileItKeptItsCopy` fails without that.

**Cost.** A returning holder has its extent read once, or at least twice if it sends or keeps a block (not measured). None for an extent without lost blocks, except that this list and `synchronized_members` add 48 bytes to each entry
in memory. Tagged fields in the entry, the synchronization response and the disk report; the rule needs format 3.

**Rejected on paper.** Asking the members before any disk frees any extent needs no field, but adds a round to every move.
