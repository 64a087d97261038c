# A full secondary never recovered, and its full backup ended no chain

**Found by** an independent tester (a model) of the fixes of mirrors and backups.

## The full secondary (tfixb-2)

**How it showed.** A scratch file overfilled the secondary, and the source then overwrote it with zeros. The next snapshot needed 5 MiB, but every pull failed. It was a regression of [zeroing last](0.4-ttools-3-4-failed-transfer-trims-changes.md).

**Cause.** A pull frees the blocks of a failed one only if its missing data then fits, and it counted the source's written zeros as data.

**Fix.** If the count does not fit, the pull reads the missing blocks, and subtracts their zeros. That costs one more read of them at each attempt that could free some blocks.

**Test.** `test_full_secondary_recovers_once_the_source_has_written_zeros`

## The chain (tfixb-3)

**How it showed.** Both sites used one directory, and `backup create --full` ran on the secondary. Once its snapshot had expired on the primary, that site continued the former chain. Deleting that chain, as the guide says, then destroyed the newest backup. Release 0.4 has the bug too.

**Cause.** A full backup of the same name counted only for a volume with a role in a mirror, which a source that was never demoted lacks.

**Fix.** The manifest records that role as `has_mirror_role`, and either side's counts. Full backups that release 0.4 made on a secondary lack it.

**Test.** `test_full_backup_on_the_secondary_ends_the_chain_of_the_primary`
