# A torn block passed its checksum (engine-1, media-5, media-10)

**Found by** independent testers (models) of the disk engine and of faulty media.

**How it showed.** After one server's power loss, reads returned an older ext4 superblock, or half of a purged
volume's block, while `fsck` was clean.

**Cause.** Only a CRC32C bound a slot's data to its header. All pages that end with their own CRC32C have the
same CRC32C, and so do their mixtures. A seed or a mask changes nothing, because a CRC is linear.

**Fix.** Slot headers and blocks on the wire gain an XXH3-64 in a tagged field, which release 0.2 skips. So
every new write has it, in any disk format. The wire had the same mistake: a copy relied on the CRC32C to
notice a receive buffer with stale contents. The comparison of two wrong reads uses the hash too. Journal
pages and frame bodies keep their CRC32C, because they hold no block data, and digests cover only versions.
Since [journal-11](journal-11-damaged-write-reverts.md), recovery no longer takes a slot that the journal does
not name.

**Test.** `WriteEvidenceTest`: `DetectsForeignPageWithEqualCrc`, `DetectsStaleReceiveBufferWithEqualCrc` and
`TornWriteLeavesPreviousVersionAndIsStoredAgain`.

**Cost.** Each check of a 64 KiB block takes 0.84 to 0.91 µs more, beside 1.13 to 1.29 µs for the CRC32C
(measured, three runs, block in the CPU's cache). The library libxxhash is a new dependency. Blocks of older
releases have no hash until they are rewritten or moved; hashing them in place would prove nothing about what
happened before.
