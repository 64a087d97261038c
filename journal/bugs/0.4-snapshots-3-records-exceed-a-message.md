# Volume records exceeded one message, so servers never started (snapshots-3, review-3, tenants-2)

**Found by** three independent testers (models): of snapshots, of tenants, and one who reviewed the design.

**Symptom.** Once the records of the volumes on one disk exceeded 64 MiB, a restarted server logged `heartbeat refused: frame too large` and never served. `snapshot list` and `map backup` failed too.
By calculation, 2,700 volumes with 256 snapshots suffice. A provisioner got there within a quota of 4 MiB, with 4,300 volumes whose transfer had a command of 16 KB.
Then `volume list` failed, and so did `volume delete`, which listed all volumes to find one.

**Cause.** The heartbeat's pages counted extents, the lists had no pages, and nothing bounded a record or the number of a tenant's records.

**Fix.**

| What | Bound |
|---|---|
| The lists of volumes and snapshots, and the backup | Pages of 1 MiB, by volume id. `ControllerClient::call` joins them, so no caller can take one page for the list. A command that needs one volume asks for that name. |
| A heartbeat response | The latest 1 MiB of records, and the key and revision of each other one. The shard fetches those in pages, between its heartbeats, and applies the update once it has exactly those revisions. |
| A volume's record | No snapshot or hold is added beyond 192 KiB, which lets a group of 16 change in one transaction. A transfer's command has 4,096 bytes also at the creation. |
| A provisioner | 16,384 volumes |
| Any other response, and `map restore` | 1 GiB instead of 64 MiB |

| Option for the heartbeat | Why not |
|---|---|
| Only a larger frame | A controller would buffer the whole response for every starting shard, and the shard would send no heartbeat until it has arrived. |
| Continuation frames | The same, and a program of release 0.4 would decode the first frame as the whole response. |
| Apply the fetched records at whatever revision they have | The view would no longer be one revision of the map, and the next update of a lagging controller would move a volume's layers backward. |
| Keep each shard's response at the controller until it is fetched | It needs state, with a timeout, at the controller. With revisions, the controller keeps nothing, and the records that change during a fetch are the ones that the next response contains. |

None of these was built.

**A mistake in the fix.** A joined list first had the revision of its first page. Seed 250000037 then showed a fence of a shared volume that succeeded and fenced nothing: the volume's record, from a later page,
had a claim after that revision, and a fence spares such writers. The list of volumes now has the revision of its last page. A backup keeps that of its first, so that none of its records passes for a later one.

**Not paged.** The entries of one disk, its inventory, the trash and a restored backup are one message of up to 1 GiB. All but the trash must be of one revision.
A record still grows beyond 192 KiB with accepted losses, by about 12 bytes for each extent, and with fences. A change that exceeds a transaction is refused with an error that says so.

**Tests.** `LargeRecordTest.*`, `TenantQuotaTest`, `SnapshotRecordTest.HoldsAndSnapshotsEndAtTheSizeLimitOfTheRecord`, `RpcTest.ResponseCanExceedTheLimitOfARequest`, and the seeds of the [size limits](../../docs/development/simulation.md#size-limits).

**Upgrade.** Release 0.4 stored 4,300 such records (70 MB), after which `volume list` failed and a restarted server was refused. After the controllers and then the servers had been restarted with this fix, the cluster had three copies,
and `volume list` (2.1 s), `map backup` (3.8 s), `volume delete` and `fsck` succeeded, on four busy cores. A server of release 0.4 still gets the whole response, so it starts only once it is upgraded too.

**Cost.** A list of more than 1 MiB is no longer of one revision, and a backup has one audit record for each page. A listed record is encoded twice.
While it starts, a shard holds the records once for each controller: the server above peaked at 1,051 MiB.

The tester's script no longer completes its set-up. Its disks of 64 MiB have record space for about 900 volumes, and [a creation that they cannot store](0.4-snapshots-2-full-record-space-loses-snapshots.md) now fails. It was not repeated with larger disks.
