# The history checks exempted more than the promises do

**Found by** a model that read the tests and their history.

| Exemption | Now |
|---|---|
| A partial write undoes a write that a read has returned | [Removed with its bug](journal-3-partial-write-undoes-read.md) |
| Every block, whenever the schedule chose two disks to kill or to mark as failed, even if the command failed | Only a block of which two members that the map records as lost hold a version above those of all other members. On a deleted volume, two lost members suffice. |
| Any `io_error` or `no_space` until the recovery | Only for a write that a full disk has refused. No read may return either. |
| Five Spin searches with several faults ignored `no_inversion` | They check it, except across the fault that destroys a second copy of an unacknowledged write |

**Result.** None of seeds 1 to 3,000 violates the stricter checks. The five searches are safe, in up to 19 million states.
A further search removes a rule, and shows that the exemption does not hide the inversion.

**What remains** is [the loss of both copies](journal-16-read-value-disappears.md). Two intact disks that `evac disk fail` has declared lost
count as such, because the survivor cannot tell them from dead ones.
