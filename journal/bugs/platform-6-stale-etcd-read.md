# One stale read of etcd stopped the cluster

Found by an independent tester (a model) of platform faults.

## Symptom

A deposed leader of etcd 3.4.23 answered a linearizable read with an old revision. A controller declared
a rollback, and nothing was served until `map reconcile`.

## Cause

One read was taken for proof, both of etcd's revision and of the cache being current.

## Fix

Before it declares a rollback, a controller commits a new timeline, which a deposed leader cannot do,
and judges by that revision.

## Test

`RollbackTest.StaleReadOfEtcdIsNoRollback`.

## Cost and limits

One commit for each suspicion.
