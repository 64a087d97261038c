# etcd's NOSPACE alarm outlasted its cause

- **Found by** a developer (a model), as a documented limit.
- **Symptom.** The map takes no change until an operator runs `etcdctl defrag` and `etcdctl alarm disarm`. No data is lost.
- **Cause.** etcd never ends the alarm by itself, and nothing else does.
- **Fix.** The launcher's forked process defragments its full member, and then disarms every such alarm. A member that is still full raises it again, so the members need no coordination.
- **Test.** `EndsTheNoSpaceAlarmOnceItsCauseHasEnded` fills a database with a small quota.
- **Cost.** One status request to each member every 2 s. All members can be defragmenting at once, and the map is then unreadable too.

| Option | Flaw |
|---|---|
| Only disarm | A database at its quota shrinks only by defragmentation, so etcd raises the alarm again. |
| A controller defragments the members in turn | etcd crashes if its file system fills up meanwhile (etcd issue 18810), and only a local process knows the free space. |
| Each member ends only its own alarm | A rejoin changes its id, and the alarm of the former id stays. |

## A cold start without one member

After a power loss with one etcd member absent, nothing is served until `force-start`. That is unchanged, because a launcher
[cannot know whether its disk is old](../etcd-launcher.md), and starting by itself could roll the map back.
