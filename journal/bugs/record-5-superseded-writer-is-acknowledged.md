# A superseded writer was acknowledged (record-5)

- **Found by** an independent tester (a model) of the core.
- **Symptom.** Wrong answer. An owner's earlier connection could still write after a later one had, to an extent whose three servers were
  cut off with its gateway. By reading, so could an owner that was displaced, or whose `volume fence` had exited 1.
- **Cause.** The controller granted the new generation after a bounded wait for the servers.
- **Fix.** The grant is a retry hint until the rule of `volume fence` shows that the previous writer can get no acknowledgement. The
  volume record keeps `has_unconfirmed_fence` until then, because the waiting connection can release its generation, and the next
  one would then see no predecessor.
- **Test.** `GatewayChangeTest.NoWriterStartsWhileItsPredecessorCanBeAcknowledged` fails without the fix. On real processes, the later
  write waited for the end of the partition, and the earlier connection then got `EPERM`.
- **Cost.** After a takeover or a gateway's crash, the whole volume takes no write while one of its extents is out of contact. One more
  etcd commit for each takeover, and a tagged field. Not measured.
