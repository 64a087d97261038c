# Revert, clone, backup and mirror

## One transfer

Revert, clone, restore and a mirror's pull all mark the target as partial, copy what has changed on either side, and clear the mark. The mark holds the token of the only
session that may write, so the existing ownership rules fence an earlier attempt, and no second lock exists. Its request names the `last_claim` that the command has seen.
So no writer fits between `before-revert` and the revert, and a delayed duplicate cannot make a finished volume partial again.

## Changed blocks

| Option | Verdict |
|---|---|
| Compare the tables at two limits (the plan) | Six tables of 16,384 rows for each GiB, however little has changed |
| **Ask for the records above the base's limit** | Chosen. The response grows with the changes. |

A block counts as trimmed only if every verified voter lists it so. One unverified replica can hold a trim that was never decided, and a wrong `zero` would be a wrong backup.

## The backup format

| Option | Verdict |
|---|---|
| `qemu-img convert` with `x-dirty-bitmap` | Exits 0 with a wrong image (measured in the design). |
| `qemu-nbd` as the writer (the plan) | A runtime dependency and a child process, and checksums of the tables would need a second pass. |
| **Write qcow2 directly** | Chosen. The changed ranges are known first, so every cluster's position is too, and 4 MiB chunks are written and hashed in any order. `qemu-img check` and `convert` test the result. |

A restore reads all chunks of the chain, also those that later files replace, so that any damage fails it.

A case that was nearly missed: on a secondary, a later snapshot can be smaller than its base. qcow2 reads zeros after the end of an intermediate image, so the restore must too.

## Who pulls

| Option | Verdict |
|---|---|
| A lease in the map | Each renewal would rewrite the volume's record on its disks. |
| A fixed gateway | Needs a list of live gateways, which no decision uses today. |
| **Whichever gateway begins first** | Chosen. The owner's session reports already show whether it lives. |

The cost is that every gateway polls every source.

All volumes of a group get their snapshot in one commit. A forced promotion therefore needs no search for a complete set.

## Three losses that an independent test found

| Symptom | Cause | Fix |
|---|---|---|
| `mirror promote` without `--force` exited 0 with older contents than its demoted source: after a deletion of the final snapshot, after a demotion of a group's volumes one by one, and from a demoted secondary with a `diverged` snapshot. | The source recorded only that it had a final snapshot, and the pull took the newest one. | Every volume that is not a primary names the snapshot that has its contents. That one is pulled and cannot be deleted. |
| `volume revert` destroyed its own source and stayed partial. | That was the newest snapshot and past its expiry, so `before-revert` let it expire. | A hold precedes `before-revert`, and the source of a transfer cannot be deleted. |
| A clone or restore to the name of a volume with an interrupted revert exited 0, and left later data where the snapshot has holes. | It took that volume for its own earlier attempt, since the source was the same. | Only a volume that has never had a snapshot is resumed. |

`test_mirroring.py` and `test_backup.py` have them. A revert to a snapshot with an expiry costs two more commits.

## Yielding to clients

A transfer is an ordinary client, and its deep queues delayed the others. Now snapshot reads have their own queue on each disk, and `PacedWriter` halves its window
when a write takes over 80 ms. `bench/snapshots/run.py interference` gave these ranges of three runs (12 nearline disks, 330 requests/s, a busy host):

| Beside | Read p99, ms | Write p99, ms | Transfer, MiB/s |
|---|---|---|---|
| Nothing, before and after | 59–106 | 61–430 | |
| A backup, before | 240–244 | 119–137 | 242–285 |
| A backup, after | 99–133 | 122–256 | 224–276 |
| A clone, before | 442–778 | 504–877 | 40–47 |
| A clone, after | 69–116 | 89–110 | 7 |

So a clone beside that load is six times slower than before. On the idle disks it copies 39 to 41 MiB/s.

## Not built

- An interrupted first pull, clone or restore copies everything again. Resuming needs a durable position, or checksums of the target's blocks.
- A transfer uses one client thread, apart from the workers for large buffers. With a build optimized for size on an overloaded host, `bench/snapshots/run.py transfers` gave 240 to 980 MB/s.
  With the default optimization and a load average of about 35 on 32 cores, backups took 1,186, 924 and 906 MB/s, restores 753, 981 and 795, and clones 735, 1,026 and 788. No idle host was measured.

## Three faults from a review

| Fault | Fix |
|---|---|
| A secondary pulled the `diverged-TIME` snapshot of a source that had been promoted again, because it was the newest. A forced promotion then had writes that the source had given up. | A promotion takes a snapshot if its own is not the newest. That is a second request: if the command is killed between the two, take a snapshot by hand. |
| A secondary followed a source whose restored map no storage servers had confirmed, and whose snapshots and roles can be outdated. | Its listing requires a confirmed map. `snapshot list` does not, so that it works during a recovery. |
| `backup create --full` replaced the manifest of an existing backup before its qcow2 file. A kill between the two left a chain that failed verification. | The new manifest has a pending name, and applies once the temporary qcow2 file is renamed. A kill at each of the four renames left an intact chain. |
