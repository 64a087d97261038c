# A client that outlives its cluster

## Problem

After a benchmark was killed, new clusters on the same ports refused their first writes as fenced. A
load generator of the deleted cluster was still running. Disk and volume ids start at 1 in every
cluster, and a request named no cluster. `test_cluster_identity.py` reproduces it on 0.1.1: the old
client reads another volume's data and writes into it. Disks and heartbeats already carried the cluster
id, and TLS prevents it unless both clusters share an authority.

## Options

| Option | Verdict |
|---|---|
| The cluster id in each request | A new wire format, so no rolling upgrade |
| Random first volume and disk ids | Changes the names that operators see, and protects no existing cluster |
| The server's greeting names its cluster | The client would have to wait a round trip before it sends |
| The client's first frame names the cluster, and the server compares it at each request | Chosen |

The refusal is a transient error, because the controllers have a new id between the loss of the map
and its restoration, and clients have to outlast that. Requests from controllers to storage servers
are not bound: a controller calls only disks that send it heartbeats, and a server synchronizes by its own map.
