# Copies that a dying disk could not rewrite were not repaired

**Found by** an independent tester (a model) of multi-tenant use.

**Symptom.** A disk had bad sectors and failed its writes. With evacuation paused, or no other disk in its rack, 18 extents stayed
at two copies, and `disk fail` refused the disk.

**Cause.** A corrupt block is rewritten in place. If that failed, only the drain of the flagged disk replaced the copy.

**Fix.** A replica whose synchronization fails with an I/O error asks a controller to replace it, as a client does after a failed
write. That move is a repair, so neither a pause nor the rack rule stops it.

**Test.** `DyingDiskTest.CopyThatItsDiskCannotRewriteIsRepairedDuringAPause` fails without the fix. The script passes. With `--rack`
and `--two` it passes only after an `fsck`, because a bad sector is repaired once something has read it.

**Cost.** One write error in a synchronization moves the extent. No format changes.

**A disk that corrupts every transfer** marks no block as corrupt. After a checksum error, its monitor now compares repeated reads of a
superblock. If they keep differing, the disk is slow: it is repaired, and remains a source.
`DyingDiskTest.DiskThatCorruptsEveryTransferIsRepairedDuringAPause` fails without that. The script passes with `--garbage`.
