# Three assumptions about etcd were wrong

**Found by** an independent tester (a model) that compared the code with etcd's documentation.

| Assumption | Fact | Change |
|---|---|---|
| The alarm `CORRUPT` can appear | Both corruption checks are off by default | The periodic check runs every 5 minutes. The initial check stays off, because a restarted member usually discards its data. |
| `etcdctl defrag` is safe | Before 3.4.38, it can corrupt a member that receives a snapshot | The manual and the status exclude a rejoining or lagging member |
| The JSON gateway has no limit on responses | It is 4 MiB before 3.4.17 | The package and the launcher require 3.4.17, the launcher before it discards any data |

**Cost.** The alarm stops reads too, where a diverged member used to serve a wrong map. Each check hashes every member's database; that time was not measured.

**False alarms.** Five members with a check every 100 ms and a compaction every second raised none in 100 s, with 18 restarts of one, two or all members under commits.

**Test.** `DivergedMemberRaisesTheAlarmAndIsReplaced` changes a byte in a running member's database. `PassesTheFlagsOfTheInstalledVersion` has the minimum.
