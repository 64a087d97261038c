# Outdated servers on a rolled-back map serve old blocks (journal-12, partly open)

**Superseded** by [a wait for every possible write set](../restored-etcd-waits-for-every-write-set.md).

**Found by** a model that read the documents. An independent reviewer (a model) of the stated limits showed what remains on real processes.

**How it shows.** Three servers stop, etcd is imaged, and the volume is overwritten without them. Everything stops, etcd is
restored, and only the three start. A read returns the overwritten block.

**Cause.** [Three servers confirm a map](recovery-13-rolled-back-records-win.md), and none of them has seen a later change.

**Fix.** Three or more servers confirm a map only if they outnumber the silent ones. In a cluster of 600 servers, the wrong answer then
needs 301 outdated ones instead of three. An [exemption for offline servers](lineage-3-image-of-a-stopped-cluster.md) was undone.

**Open.** If the outdated servers are the majority, every running process has the state of a start at the time of the image, with a
minority of the servers down. No rule can tell the two apart, and the cluster must return by itself from the second. Allowing at most two
silent servers would end the wrong answer, unless servers were added since the image, but no volume would open after a power loss from
which three servers, or one rack, stay away.

**Test.** `HalfOfTheServersConfirmNoMapEvenAfterItRecordsTheOthersAsOffline`, and
`test_outdated_servers_on_a_rolled_back_map_serve_no_overwritten_data` with three outdated servers of six. Both failed without the fix.
With four of seven, the latter is expected to fail. `NeverMixesTwoVolumesThatARollbackGaveOneId` now marks the absent disks as failed in its set-up with six servers.

**Cost.** If all controllers restart and half of the servers stay down, no volume opens until
another server starts or the others' disks are marked as failed.
