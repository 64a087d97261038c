# `volume delete --purge` destroyed another volume (operator-1, client-17)

**Found by** independent testers (models) of the operator's commands and of the library.

**How it showed.** One controller was cut off from etcd, `scans` was renamed to `archive`, and a new
`scans` was created. `volume delete scans --purge` exited 0 and destroyed `archive`. The library's
`delete_volume` moved `archive` to the trash.

**Cause.** `prepare_read` waited 500 ms for etcd and then answered from a cache of any age. The
sender resolved the name in that listing, and the request carried only the id.

**Fix.** `prepare_read` fails unless etcd confirms the map. Every command on a volume also carries a
`VolumeReference`: the name, the creation id, and the revision of the last rename, deletion or
restore. The transaction that changes the map compares it. The name alone would not do: a delayed
duplicate of a deletion would delete the volume again after its restore, and another cluster at the
same addresses can have the same id and name.

**Tests.** `VolumeCommandTest` and `RandomNameTest` in `tests/simulation`.

**Cost.** One tagged field in the volume record and in each command. `volume list`, `volume trash`
and `volume show` fail without etcd.
