# Version floors fill the index of a small disk (replication-3, open)

- **Found by** an independent tester (a model) of replication.
- **Symptom.** A thin volume of 20,480 extents of 64 KiB, on disks of 64 MiB, is written and trimmed from start to end. Near
  the end, new blocks get `ENOSPC` although the disks are empty. Reserved volumes stay writable.
- **Cause.** Each trimmed extent keeps its floor in the index until it leaves the disk, and nothing limits the extents of a disk.
  By calculation, a disk holds at least one floor for every 12 KiB of its size, so extents of 1 GiB do not reach the limit.
- **Not fixed.** Options, on paper:

| Option | Flaw |
|---|---|
| Drop the floor of an empty extent | A rolled-back member brings the trimmed data back; `floor_replaces_record` in Spin |
| Take the floor from the map | A fence is committed before the members agree, so the entry needs a second field and a second change for each raise. A rebuilt map can lack it. |
| Encode floors as differences | Only moves the limit, by a factor of about two |
| Refuse a volume or a move that exceeds the floors of a disk | Removes the cause, but makes placement count extents as well as bytes |

Measured after the limit on [retained trims](0.4-snapshots-4-retained-trims-fill-index.md): the thin volume stops after 16,768 extents, one for each 4 KiB of a disk, and the reserved one stays writable.
A floor takes about 8 bytes, so a better encoding gains little. With the default extent size, the limit is a thin volume of 262,000 times the disk's size (calculated).

`version_floors_fill_index.py` is expected to fail.
