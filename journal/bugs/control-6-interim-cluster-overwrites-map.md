# The interim cluster overwrote an intact map

Found by an independent tester (a model) of the control plane.

## Symptom

etcd started once with empty directories, and its data was put back under running controllers. They
replaced the cluster id, and all I/O stopped.

## Cause

The commit that records a rollback compared only the revision of the cluster record, which is the same
in every new map.

## Fix

That commit also requires the key of the controller's timeline. Otherwise the controller reads the
stored record and compares the ids.

## Test

`RollbackTest.InterimClusterDoesNotOverwriteTheIntactMap`.

## Cost and limits

None known.
