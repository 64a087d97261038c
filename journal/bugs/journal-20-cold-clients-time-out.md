# Cold clients time out on a saturated map service (journal-20, open)

- **Found by** `bench/map/run.py`, on release 0.2.
- **Symptom.** Of 10,000 clients that load their entries at once, [a tenth to a half](../map-service-scale.md#versions-020-and-012-on-8-cores) time out.
- **Cause.** The controllers, etcd and the fake servers saturated their 8 shared cores. It was not traced further.
- **Fix.** None was tried, and the benchmark was not repeated on 0.3. No data is affected.
- **Test.** Only that benchmark shows it.
