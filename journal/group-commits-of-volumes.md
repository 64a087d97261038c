# Group commits of volume records

## Problem

Each creation took three transactions, and held a lock of its controller during the first. Three controllers then conflicted on
`volume_counter`. Each writable open took two linearizable reads, a third before its commit, and a commit; its first write took
another read and commit. A controller admitted 16 of these at a time. Release 0.3 created 46 to 62 volumes a second on 600 servers,
and 4,472 of 10,000 attaching clients timed out.

## Options

| Option | Verdict |
|---|---|
| Admit more requests at once | etcd's cost is per transaction, and creations would still conflict. |
| Send all changes to the leader | Opens would wait for an election. |
| A committer with requests of its own type, as `EntryCommitter` | Each session event would need a second form. |
| **Merge the transactions that the existing builders return** | Chosen. An update joins a group unless it reads or writes a key that the group changes, so no rule of the sessions changes. |

Creations all change the counter, so their builder continues from the group's value, and two requests for one name never share a
group. Creations have a committer of their own, because a conflict on the counter would repeat the whole group. A round that takes
over 100 ms does not delay the next one; otherwise one failed member of etcd would have stalled every open for its timeout.

Four scans of the fleet were in each creation: of all volumes for the creation id, and three of all disks, for the default stripe
width, the record's holders and the writable capacity. Three are gone, and the creations of one revision share the last.

An open used to wait for up to 65,536 entries. It loads 256 now, of which an open without controllers needs the first. **The cost:**
while all controllers are down, a request to a part of a large volume that the client has not used yet waits. A paced load in the
background would restore that, and was not built.

## Results

`bench/map/run.py --server-count 120 --creation-count 2000 --attached-client-count 2000`, with 3.7 million extents. One run each, built
with `-Oz`, on a machine under a load of 110 to 135, where a process got about a quarter of a core. Wall times are therefore
upper bounds, and the errors are timeouts of 10 s.

| Figure | Before | After |
|---|---|---|
| 2,000 creations: commits; controllers' CPU seconds; creations a second | 13,260; 56; 28 | 1,250; 10; 306 |
| 2,000 clients attach: commits; CPU seconds; errors | 2,779; 26; 767 | 316; 24; 165 |

The attachments hardly became cheaper, against my expectation. The profile has no etcd in it any more, but lookups, session reports
and the heartbeats' answers.

With 5,000 clients on 60 servers, under a load of 70 to 90, the attachments took 14 to 25 s, about half of the opens timed out, and
the leader changed. A controller's main thread ran for 1.9 s of a sampled 8.6 s, and waited for a core for the rest. It needs 0.6 to 1.1 ms
for each client, about a third of it for the heartbeats' answers. That part grows with the shards, so 4,800 of them will probably miss 10 s.

Every change of a volume still went to every shard; see [records only for members](volume-records-for-members.md).

## Duplicates and restarts

With 4,800 shards, three more causes showed.

| Symptom | Cause | Change |
|---|---|---|
| No controller had loaded even an empty map after 90 s. | Each starting shard caused a linearizable read, on up to three controllers. | They share the reads of the sessions' committer. |
| A restart of all servers took a commit for each shard, and each commit woke every shard. | | Registrations of known disks share commits. New disks take ids in turn, as before. |
| The audit logs of all three controllers showed the same creation of 1 PiB. | A client asks the next controller after 100 ms, and at once after a refusal for overload. All three then placed the same extents, and two lost each transaction. | A duplicate waits while the creation advances. A client waits 2 s for a controller that has shown that it is busy. |

Runs on a machine under a load of 140 to 220 could not show the gain of the last change: 2,000 attachments took 157 instead of 235 commits, but the times followed the load.

On an idle machine, with 4,800 shards and three alternating runs, it gained nothing measurable either: 10,000 attachments took 17.6 to 21.8 s before and 17.8 to 18.9 s after, and
5,600 to 6,000 opens timed out in both. Creations went from 237 a second, in one run, to 247 to 286. So my guess that duplicates limit the attachments was wrong.

The main thread is saturated, and 64% of it goes to the heartbeats of an idle fleet: 27 us each. The next steps are to answer an unchanged heartbeat on its connection's
thread, and to let only one of a shard's three controllers send a large update. The leader's queues are still rebuilt instead of kept incrementally; with 1.4 million
candidates instead of 22 million, that was not profiled. The gains of the grouped registrations, of the index that is built after the load, and of records only for members were not
measured separately.
