# A reused drive was listed as encrypted and kept its plaintext

**Found by** an independent tester (a model) of the operator's procedures.

**How it showed.** A failed plaintext disk was removed, blanked at both ends and added again. Its final
removal gave no warning, although 192 blocks were readable.

**Cause.** Formatting leaves the slots unchanged.

**Fix.** Before it formats an encrypted disk, the server overwrites the device if its latest disk with that
serial number, or without one at that path, was plaintext and was not removed as drained.

**Test.** tests/integration/test_reused_drive.py, which fails without the fix.

**Cost and limits.** That `disk add` writes the whole drive. A server knows only its own former disks, and the
map does not record whether the erasure of a drained disk has finished; the operator must overwrite such
drives.
