# A confirmation awaits too few servers, or too many (open)

**Found by** an independent tester (a model) of the fix of [lineage-3](lineage-3-image-of-a-stopped-cluster.md).

| Bug | Symptom | Cause in `has_enough_confirming_servers` |
|---|---|---|
| final-2 | etcd was imaged after a rebuild with `--allow-incomplete`. After its restore, three servers of seven served overwritten blocks. | Unreconciled disks do not count, but that flag is as old as the image. |
| final-3 | With three of six servers drained and stopped, restarted controllers opened no volume, and health was `ok`. | Since that fix, empty offline servers count. No health check names an unconfirmed map. |

**Not fixed.** With unreconciled disks counted, a rebuild from half of the servers served nothing before `disk fail`, in simulation.
Omitting drained servers would trust the image in the same way as final-2; it was not tried.

**Tests.** `image_of_incomplete_map_serves_old_blocks.py` and `drained_servers_block_opens.py` are expected to fail.
