# Migrating a disk to format 4

**Problem.** A migration must survive a power loss at any write, rewrite no block, and leave no writer of an old format in the
program. A disk can be full, and can have stopped during a checkpoint, when its journal needs both halves.

| Option | Verdict |
|---|---|
| Continue the old journal, as 0.2 did for 0.1 | The running writer would keep paired halves and armed slots. |
| Stage the new journal in free slots | A full disk guarantees only 4 to 256 of them. |
| Salvage every disk | Two hours per TB, and trims return. |
| **A new magic number, and a checkpoint in journal space that the old format does not need** | The superblock commits it. During a checkpoint, that space is the second copy of the newer half. |

**Traps.**

- A damaged old journal needs the opposite order. Once its damaged half is overwritten, the outdated half of format 1 looks whole.
- An interrupted switch leaves old copies of the superblock, which would revive the old journal after damage to the new ones. Every
  opening of a migrated disk repairs them first.
- The first version gave the new journal a new commit position, so no migrated disk was continuous. The superblock now has the old position.

**Tests.** `MigrationTest` cuts the power at every pair of writes of two successive openings, for three formats and five states of the
journal. Its disks come from a builder in the tests. The cluster images in `tests/data` come from the real releases.

**Not measured:** the time for a large disk. It is two replays and two checkpoint writes with their read-backs.

**Limits.** A disk of format 1 whose incomplete checkpoint fills more than half of its journal half has no unused
space, so it is [folded first](bugs/0.4-J14-migration-truncates-journal.md). That needs a nearly full index. By the code, a disk that stopped during a checkpoint,
and cannot write the second copy of that half, keeps its old format and does not open.
