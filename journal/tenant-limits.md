# Limits of a volume, and provisioners

## The problem

Beside four loads on another volume, a reader's p99 rose from 64 to 117-169 ms. The disk scheduler already divides a disk's time among volumes, but
cannot keep a disk idle, so a request still waits for the seek in progress. Creating a volume needed `operator`, which can purge every volume.

## Where to limit

| Option | Verdict |
|---|---|
| On each disk | A volume spans up to thousands of disks, and its load is uneven. Each disk would need a share, and a delay there looks like a slow disk, which clients answer by replacing the replica. |
| In each client, with the whole limit | Two gateways would double it. |
| In each client, with equal parts | One idle reader would halve the writer's rate. |
| Tokens leased from one controller | Exact, but I/O would stop with that controller, or need a fallback that is the next option. |
| **In each client, with a share by demand** | Chosen. |

Each client thread sends its demand to all controllers every 250 ms, only while it uses a limited volume. The answer is its max-min fair share
if it were greedy. So a light client can speed up at once, and the sum exceeds the limit until the next reports. Controllers store nothing.
Shares are fractions, so a change of the limit needs no new round. The session reports could not carry demands: they are 2 s apart, and
are sent again at once whenever their contents change.

A client counts as greedy if its bucket was in debt for half of the interval. "Any request has waited" would let one burst of a light client halve a busy one's share.

The wait precedes the request's deadline and its latency measurement. Inside them, a deep queue would time out, and `stalled_clients` would degrade the health.

A neighbor that was limited to 50 requests a second raised a reader's p99 by factors of 1.5, 1.25 and 1.0, against 2.0, 1.5 and 1.8 without the limit. One run
thus missed the target of 1.25. Each p99 rests on 12 requests, on an overloaded machine, so the cause is not known.

The cost is that the limit trusts the client's code. A hostile tenant must be confined to gateways.

## Quotas

The prefix and the quota are in the certificate, as the volume names are, so every server checks them without the map, and there is no tenant
record to rebuild. A new quota needs a new certificate. Two creations on different controllers can each fit, so both rewrite `quota_fence`,
and the second is built again. The trash counts, or a tenant could fill the cluster by creating, writing and deleting. A provisioner cannot lock a snapshot,
because that would keep an operator from freeing its space.
