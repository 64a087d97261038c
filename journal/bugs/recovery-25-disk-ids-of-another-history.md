# Two histories gave one id to different disks

**Found by** the seeded `SuccessiveRecoveryTest`, in simulation only.

**How it showed.** A block that was written after a rebuild from outdated servers read as zeros after a second rebuild
from other servers (seed 32). A controller crashed on an entry that named an unknown disk (seed 15).

**Cause.** A rebuilt map that does not know all disks issues their ids again. A returning disk took such an id among
the holders of an origin for proof that the rebuild had its writes, and freed its copy.

**Fix.** In an entry of a history that no holder has seen, the disks that this history has added count as no holders.
A reconciliation adds a record for every id that an entry names.

**Cost and limits.** Ids are still reused. A returning disk can get a new id, and its former one then stays as the
offline disk of `server-of-disk-N` until an operator fails and removes it.
