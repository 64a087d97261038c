# A restored etcd waits for a member of every possible write set

**Problem.** In release 0.3, [a majority of the servers confirmed a map](bugs/journal-12-outdated-servers-serve-old-blocks.md). Four servers of seven stop, etcd is
imaged, and the other three overwrite a volume. After a restore of the image, the four served the old blocks.

## Options

| A restarted controller tolerates | Wrong answer needs | A power cut at 600 servers, which destroys up to 6 |
|---|---|---|
| A minority (0.3) | 301 servers without a later change | Serves |
| No absent server | Servers added since the image | Waits for an operator |
| Two absent servers | The same | Usually waits |
| Two, or one rack | The same, if [no write set lies in one rack](bugs/full-cluster-moves-extents-into-one-rack.md) | Usually waits |
| **Two, or one rack and 2%** | Below 50 servers the same; at 600, also 568 servers without a later change | Serves, even without a rack |

The figures are computed, for 20 servers in a rack. The majority stays as a lower bound, so the rule never accepts what 0.3 refused.

Storage servers cannot replace etcd's own quorum either: a commit can have reached only the absent rack.

Release 0.4 had the last rule. The 2% [were removed afterwards](bugs/0.4-A12-restored-etcd-serves-old-data.md), which leaves "two, or one rack".

## Only after all controllers have stopped

Each controller process confirms for itself. With three servers down, a rolling restart of the controllers would thus have stopped all opens, although
the map was observed throughout. The leader record now carries `has_confirmed_history`. Only a renewal that arrives through the watch counts, because the
record in a snapshot is as old as the image.

That alone fails if the leader restarts first: its next process takes the record over at once, unconfirmed, and the confirmed followers never write.
So a confirmed follower replaces an unconfirmed leader. A key for each controller would avoid the election, at the price of a request and a response in etcd.

## Removed

[Drained servers were exempt](bugs/final-2-3-servers-that-a-confirmation-awaits.md), although the cluster can have continued on them alone. They are now awaited like
any other, until their disks are removed. The leader's wait for a confirmation before it records a drain existed only for that exemption.

## What no design avoids

Take two runs. In the first, the cluster loses power at time T, and the servers S never return. In the second, etcd is imaged at T, all servers outside S
stop, S continues with any new servers, and later the image is restored and only the others start. Every running process has the same state in both runs.
A rule that serves the first run without an operator serves old data in the second. Waiting for every server does not end that: S can be empty if three
servers were added after T. Only state outside the cluster, or an operator, can tell the runs apart.

`disk fail` and `map reconcile --allow-incomplete` are that operator's statement that the absent disks will not return. Without them the cluster waits, and
without such a command a cluster with three destroyed servers would never serve again. If the statement is wrong, the returning disk still
shows the rollback, and neither history is freed.

## Tests and cost

`ConfirmationRuleTest`, `MapConfirmationTest`, and `test_outdated_servers_on_a_rolled_back_map_serve_no_overwritten_data`, whose case of seven servers was an
expected failure. `spec/confirmation.pml` checks the rule for every write set and every set of silent servers.

A cluster below 50 servers now waits after a power loss if three servers in several racks stay down. `evac status` names them.

Each of the seven C++ tests fails with one of five planted bugs: a tolerance of 50%, no exempt rack, no lower bound, a stored leader that confirms, and an unconfirmed leader that stays.
