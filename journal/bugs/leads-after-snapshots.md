# Six leads from a test of snapshots and the write log

**Found by** an independent tester (a model), who had not reproduced them. They were traced in the code.

| Lead | Cause | Result | Test |
|---|---|---|---|
| The version table of a large extent can exceed a message | A record takes up to 30 bytes. An extent of 16 GiB could hold nine versions of each block, which is up to 71 MB, and retained trims were not counted at all. No member could then have synchronized it. | `snapshot create` refuses a history that could exceed 2,097,152 records. | `ExtentHistoryTest`, `ShardsCountTheRetainedTrims` |
| An import after a killed one said "already exists" | The lookup does not see a volume that is still being created, and only a request of the same size continued such a creation. | A transfer's creation replaces that of another transfer, and an import looks for a partial volume only after its creation is refused. | `TransferReplacesAnInterruptedCreationOfAnotherSize` |
| `volume reserve` accepted a volume with snapshots | Only `snapshot create` checked that combination, so the reservation silently did not cover overwrites. | It needs `--allow-thin` too. | `test_refusals_name_their_cause` |
| Servers left empty files in `/dev/shm` | A [continuity](../../docs/design/synchronization.md#continuity) file must outlive its server. It is empty only if its first write has failed, as on a full tmpfs. | Such a file is removed. | None |
| Block status reported zeros as data | A hole is reported only if a read may return it without a write-back or a ballot. | No bug: NBD defines the absence of both flags as "unknown". | |
| Two rolled-back members served old data while the third replayed its write log | A disk is `offline` until it has opened, and two restarted members continue without an offline one. | No bug: it needs two rollbacks and an absence, which is a [stated limit](../../docs/reference/promises.md#limits). | |

**Rejected by reasoning:** tables in pages. Each user of a table would have to merge pages whose floors and trust can differ, and the history of an extent
is bounded anyway, for the time of its repair. Only extents of 16 GiB lose anything without trims: they retain six times their size instead of seven.
