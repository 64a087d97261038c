# Checks of processes, volume traffic and the audit log

`health` was `ok` with a dead etcd member, two dead controllers, no leader or a NOSPACE alarm. The
client p99 read 43 ms while a quarter of the requests hung, because only successes were recorded.

## Who knows that a controller is down

Controllers have no list of each other, and their role may not call another controller.

| Option | Verdict |
|---|---|
| Each controller renews a key in the map | Rejected: it fails with etcd, and a controller takes any change of the map as a sign of a leader |
| A field in the shards' heartbeats | Rejected: 12,000 heartbeats a second would carry it, and gateways need a report anyway |
| Each storage server and gateway reports once a second, with its view of all controllers | Chosen. The majority of the servers decides. The report also relays each controller's certificate. |

Only gateways are stored in the map, once, because a restarted controller must miss a dead one.

An etcd member is probed with a linearizable read. A first version gave the surviving member of a
lost quorum the cause "no result within 2 s", like the dead ones, because it still named a leader at
the first probe. A member's first 5 s of outage are `info`, so that a restart raises no alarm while
`status --wait` still waits for it.

Measured in two runs: 840 samples of the status on 108 `nearline` disks, at 2,900 requests a second
and through drains of 9 and 10 disks, at a load average of 40 on 32 cores, had no check above `info`.

## Waiting requests

Adding the age of each waiting request to every report would count a hung request 25 times in a
window of 5 s. A controller instead keeps each connection's latest list, and merges it once. With a
closed-loop client, a few hung requests among thousands of fast ones still do not reach the p99; the
check `stalled_clients` exists for that case.

Clients used to record nothing during the pause that limits the rate of reports. They now only delay
the report, so that the totals of a volume are exact.

## The audit log

It wraps the dispatch of the RPC server, so a new operator method is recorded without any code.

| Option | Verdict |
|---|---|
| In the transaction of each command | Rejected: every service would build records, and a read-only open would need a commit |
| A file on each controller | Rejected: one dead controller takes a third of the history |
| Map keys, committed after the request | Chosen. A crash between the two commits loses the record; the client then retries, and the next controller records that. |

Clients hedge after 100 ms, so one command can reach three controllers. Dropping a repetition at the
controller is wrong for commands: after drain, undrain and drain through two controllers, one of
them sees two equal requests in a row. They are merged when the log is read.

## etcd 3.7

It has no `--experimental-` flags. The stable name of the one that the launcher uses exists from
3.6, and 3.4 refuses it, so the launcher asks for the version. Debian and conda-forge offered only 3.4.
