# Records of a rolled-back map won the rebuild (recovery-13, recovery-5)

Found by an independent tester (a model) of backup, restore and upgrade.

## Symptom

One server that had been stopped since etcd's image started first. The rolled-back leader abandoned a
creation, or an attach rewrote a deleted volume. The rebuild then purged the live volume, or gave its
name to the deleted one.

## Cause

One server sufficed to confirm the map, garbage collection needed no confirmation, and copies were
ordered by revision across histories.

## Fix

No volume record changes until three servers, or half of all, have confirmed the map; `MapCache::commit`
checks that for every caller. The rebuild ranks the copies of the lost history above those of the
rolled-back map (`CopyRanking`), and never honours a purge of the latter.

## Test

`RollbackTest.MapThatOneServerConfirmsAbandonsNoCreation`,
`RollbackTest.RecordOfTheRolledBackMapLosesDespiteItsHigherRevision`.

## Cost and limits

A controller that starts while fewer than three servers, and fewer than half, run opens no volume.

## Rejected

Always preferring the lost history: one server that returns after a week would undo that week's changes.
