# A rollback went unnoticed at format 1

Found by an independent tester (a model) of backup, restore and upgrade.

## Symptom

During an upgrade, etcd was restored, and the servers started after its revision had caught up. 32 of
256 acknowledged blocks read as zeros, with health `ok`.

## Cause

Format 1 had no timelines, so only revisions were compared, and the leader raises them three times a
second.

## Fix

Controllers commit timelines in every format; version 0.1 ignores the keys. A disk of format 1 cannot
store a position, so its server keeps one in `map-position`, and registers its disks with it.

## Test

`RollbackTest.IsRecognizedInFormat1AfterTheRevisionsHaveCaughtUp`.

## Cost and limits

Two small file writes a second on each server until the switch. A server that still runs 0.1, or has
lost its data directory, has only the revision to compare.

## Rejected

Recording in the map the revisions during which no shard was served: a controller of 0.1 serves without
recording it, which would cause false alarms.
