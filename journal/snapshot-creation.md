# Creating, keeping and scheduling snapshots

[The design](snapshot-design.md) fixed the layers and their rules. This page has the decisions of controllers and clients. Sizes are computed from the encoding unless they say "measured".

## Where the names and locks are

| Option | Verdict |
|---|---|
| A key `snapshots/VOLUME`, stored by the disks of the first stripe group (the plan) | It needs its own feed to the disks, evidence in a rebuild, place in a map backup and wait for three servers, and can differ from the boundaries after a rebuild. |
| **In the volume's record** | Chosen. Every transaction, copy and merge of that record covers them. |

The cost is about 85 bytes for each snapshot on every disk of the volume: 2.5 KB at 30 snapshots, and 22 KB at 256. Session reports and volume lists omit the names.
If record space becomes short, a disk without the first extents could store the record without them.

Groups and policies are in the records of their volumes for the same reason. A group is the set of volumes that have its name.

## How a writer learns of a layer

| Option | Verdict |
|---|---|
| Its session report | Up to 2 s, against a target of 1 s. It remains as the fallback. |
| The head layer in the responses of replicas | An idle writer gets none. |
| Polling every 400 ms | 25,000 requests a second from 10,000 clients, and the writers of a group would pause up to 400 ms apart. |
| **A long poll for each client thread** | Chosen. The record names the writer's thread, so the poll needs no list of volumes. |

Two costs of the long poll were missed at first. An open call causes ten keepalives and ten pings a second, more than polling would; so the RPC layer got a range of
methods that cause neither. The audit log then took that high method number for an operator's command, which an existing test caught.

## Groups

The plan had the controller abort an attempt after 100 ms. A writer must resume even if all controllers die, so the decision moved to the writer: one that has sent a held write
before it knew that all had paused votes `expired`. The time counts from its first held write, so an idle writer never expires. The limit doubles with each attempt,
because a slow etcd would otherwise prevent every group snapshot. An attempt is not repeated while a writer is silent, or the others would pause again and again.

Pausing until all old writes are acknowledged would need only one report, but a write to a hard disk takes up to 200 ms.

Each volume's snapshot has its own UUID. With one for the group, exchanging the names of two volumes would make a URI read the other's data.

## Time

| Option | Verdict |
|---|---|
| The calendar | One step of the leader's clock ends every lock. |
| A countdown in each record, like the trash | It rewrites every record on its disks each hour, and has that resolution. |
| **One counter in the leader's record** | Chosen. That record is rewritten every 300 ms anyway. |

The disks store the counter hourly. Restoring it from the latest snapshot of any volume was rejected: a volume that returns later would make it jump, and shorten the locks that were set meanwhile.

## Known limits

- A deletion that `map reconcile --allow-incomplete` has missed lists the snapshot again until the next reconciliation. That needs three missing servers.
- `snapshot_growth` compares retained bytes between two runs of a policy. Expiry in the same period lowers the difference.
