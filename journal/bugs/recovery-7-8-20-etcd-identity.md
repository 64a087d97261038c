# etcd's launchers trusted an old `force-start`, and could not tell clusters apart (recovery-7, recovery-8, recovery-20)

- **Found by** an independent tester (a model) of backup, restore and upgrade.
- **Symptom.** An unused `force-start` file started a member with an old disk in a later incident. After one start
  with empty directories, each launcher discarded the real data when it was put back. One member with an image from
  before a rebuild kept the other two from starting.
- **Cause.** Only its use removed the file. A constant token gave every etcd cluster at the same addresses one id,
  so logs of different clusters were compared.
- **Fix.** A launcher deletes the file when it starts. An empty member stores a random token, and a bootstrap uses
  that of the first member by name. Launchers exchange their cluster ids, and two that agree treat the third as
  empty. That one then refuses to join and keeps its data, until an operator moves it away.
- **Rejected.** Letting the third member discard its data and join, as the tester's script for the cold start
  expects. It cannot know whether its data is the real one, which is the second symptom.
- **Failed attempt.** Discarding a log of only bootstrap entries, so that it cannot keep another token's id. A
  directory from `etcdctl snapshot restore` has just such a log, and the tests of the cluster images lost their map.
- **Left.** Two clusters that earlier releases bootstrapped at the same addresses still share an id.
- **Tests.** `ForceStartFileOfAnEarlierWaitHasNoEffect`, `ColdStartIgnoresTheLongerLogOfAnotherCluster` and
  `KeepsDataDirectoryOfAnotherCluster`, which now keeps the addresses, in `tests/unit/etcd/etcd_member_test.cc`.
