# A confirmation awaited too few servers, or too many

**Found by** an independent tester (a model) of the fix of [lineage-3](lineage-3-image-of-a-stopped-cluster.md).

| Bug | Symptom | Cause in `has_enough_confirming_servers` |
|---|---|---|
| final-2 | etcd was imaged after a rebuild with `--allow-incomplete`. After its restore, three servers of seven served overwritten blocks. | Unreconciled disks did not count, but that flag is as old as the image. |
| final-3 | With three of six servers drained and stopped, restarted controllers opened no volume, and health was `ok`. | Since that fix, empty offline servers counted. No health check named an unconfirmed map. |

**Fix of final-2.** Only a controller process whose watch has delivered the rebuild omits the unreconciled disks. No image of etcd holds that fact.
Counting them always had failed: a rebuild from half of the servers then served nothing before `disk fail`.

**Fix of final-3.** Three servers also suffice if all silent ones are drained. Every holder of an extent has then confirmed the map, and an
extent leaves its holders unnoticed only by `accept-loss`. Only a confirmed leader records a drain as complete, since a rolled-back map could
otherwise drain the servers that it awaits. The critical check `map_unconfirmed` names any remaining refusal.

**Rejected on paper.** Omitting drained servers from the majority. One silent member and two servers that were refilled since the image can hold later writes.

**Tests.** `HalfOfTheServersConfirmNoImageOfAMapThatWasRebuiltWithoutTheOthers`, `DrainedServersAreNotAwaitedIfAllOthersConfirm` and
`ServersThatOnlyAnUnconfirmedMapHasDrainedAreAwaited` fail without the fixes. Both scripts of the tester pass on real processes.

**Cost.** After a rebuild from at most half of the servers, a restart of all controllers needs more servers or `disk fail`.
[journal-12](journal-12-outdated-servers-serve-old-blocks.md) gains a case that no rule can tell from final-3: all servers with data have been stopped since
the image, and the cluster went on with the drained ones alone.
