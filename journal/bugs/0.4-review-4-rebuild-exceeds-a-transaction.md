# The rebuild of the map exceeded etcd's request size (review-4)

**Found by** an independent tester (a model) who reviewed the design.

**Symptom.** With 128 volumes of 144 snapshots each, `map reconcile` failed at every attempt, and nothing was served. The log blamed etcd's quorum.

**Cause.** `commit_rebuild` put 127 records into each transaction, whatever their size, and etcd takes 4 MiB. The client retried etcd's refusal as an outage.

**Fix.** The rebuild ends a transaction at 1 MiB. `MapCache` refuses one that etcd cannot take, and etcd's own refusal is a permanent error. The limit with which etcd is launched is the constant that the others derive from.

The same mistake was in two more places:

- `GroupCommitter` merged up to 128 records, so concurrent snapshots of volumes with large records would have failed together. It has the same budget now.
- A controller loaded the map in pages of 2,048 keys, within 256 MiB and 4 s each. That is 70 MB of JSON for volumes with 256 short names, and exceeds the limit with the largest records (calculated).
  etcd has no limit in bytes, so a page that can contain volumes has 256 keys, and one that can contain parts of a backup has 32.

**Tests.** `LargeRecordTest.RebuildRestoresRecordsThatExceedOneTransaction`, `LargeRecordTest.ConcurrentChangesShareNoOversizedTransaction`,
`EtcdStoreTest.AcceptsTheLargestTransactionAndRefusesALargerOnePermanently` and `KeySpaceTest`. The simulated map store checks the size of every transaction.

**Cost.** More transactions and pages for large records; not measured.
