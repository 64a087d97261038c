# The completion of a rebuild undid a fence, or left a name with the wrong volume

**Found by** an independent tester (a model) of clients and connectors.

**How it showed.** Three of six servers miss a volume command, the map is lost and rebuilt from them, and the others return.

| Missed | Since the rebuild | After `evac map reconcile` | Cause | Fix |
|---|---|---|---|---|
| `unfence` | `unfence`, `fence` | The fenced host writes | The digest of the fences was unchanged | Fences stay if the generation has risen |
| `delete`, `create` | `fence` | The name leads to the deleted volume | Any change dropped a missed deletion | Only a later `name_revision` does |
| `delete --purge`, `create` | | The same | Only a rebuild looked for purges | A missed purge moves the volume to the trash |
| `rename` | A write | The connection keeps writing | Only a volume without an owner got a new generation | A new name evicts the owner |
| `rename`, `create` | | The new volume is `recovered-2` | The name was looked up before the plan's own renames | A repetition of the completion assigns it |

**Test.** tests/simulation/missed_name_test.cc and two cases of `VolumeLineageTest`; each failed without its fix. The tester's five
cases pass on real processes.

**Cost and limits.** No format changes. A missed `unfence` is not applied to a volume that has had a writer since the rebuild. Two volumes
that exchanged their names both become `recovered-ID`.
