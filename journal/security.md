# Authentication, authorization and local users

## Where a client's rights are recorded

| Option | For | Against |
|---|---|---|
| Volume names in the certificate | No state; issued before the volume exists; works while controllers are down | Changing or revoking needs a new certificate |
| Volume ids in the certificate | A reused name grants nothing | Issuing needs a running cluster, and recreating a volume a new certificate |
| Access lists in the map | Revocable at once | Every shard follows all lists; one more record to restore |
| Tokens signed by a controller at open | Shards need no names | A shared key, expiry by clock, and bytes in every request |

Chosen: names. Requests carry ids, so each map update to a shard also names the volumes of its
extents. The shard maps id to name, never the reverse: ids are not reused, so a reused name cannot
point to old data. The check follows the wait for the map, because a new volume is unknown before,
and precedes the generation update, or a refused request would fence the real writer.

The policy reserves unlisted methods for operators, so a new method is closed by default.

## Fields of permitted requests

- The shard copied a request's map revision into its heartbeats and restarted them for each higher
  value. Rising revisions that do not exist could thus cancel every heartbeat before its answer and
  freeze the shard's view. Found by reading, not reproduced. The heartbeats now ask only for the
  next revision, so they restart at most once for each real one.
- `is_write_back` admits a block into the repair reserve. Verifying it with the peers was rejected:
  it adds a round trip to reads, and a write to a new member, which must not be limited either, has
  the same effect. It is bounded by the size of the client's volumes, and listed as a limit.
- Latency reports are only checked for plausibility. Weighting them by the requests that shards
  count per client would close the rest; it is not built.

## Other local users

| Option | Outcome |
|---|---|
| TLS always | The costs below on every local run, and fio and qemu accept no TLS URI as it is |
| Unix sockets | `cluster ps` promises TCP addresses |
| A secret in the first frame | Not possible for NBD; readable by whoever binds a free port |
| The socket's owner from `sock_diag` | Chosen: one netlink exchange per connection, nothing per request |

The kernel reports uid 0 for a socket whose owner has closed it, so "connect, send, close" would
pass as root. Such a socket has no inode, which the check requires. The first version checked only
at accept; another user could then bind the port of a killed controller and answer heartbeats, so
connections now also check the listener's owner. etcd can do neither, so it always uses TLS. It
admits every certificate of its authority, hence a second authority.

## Interoperation

- qemu 7.2 has no `nbds` scheme and fio 3.33 does not let libnbd read paths from a URI, so no TLS
  URI works in all three programs. `volume uri --program` prints the form of each.
  A local proxy without TLS would give one URI for all, but is one more process on the data path.
- Under TLS, libnbd stops a write after one record and waits for writability. With edge-triggered
  events that never came, and `evac bench --via nbd` hung on its first write.
- A rejected handshake was a permanent error, so one controller with an expired certificate would
  have failed a third of all requests. It now counts only if every controller rejects.

## Cost of TLS

`openssl speed` measures 3.3 GB/s for AES-128-GCM, which is 20 us per block. The default mix moves
1.48 blocks per operation, each encrypted and decrypted, so the cipher alone adds 59 us through the
library and 99 us through NBD (extrapolated). Measured medians, plain and TLS:

| Load average | Library, CPU per operation | NBD, CPU per operation |
|---|---|---|
| 155 to 325 | 190 us, 410 us | 284 us, 585 us |
| 28 to 64 | 127 us, 268 us | 209 us, 460 us |
| 110, but on 8 dedicated cores | 111 us, 277 us | 206 us, 543 us |

A profile of the storage servers and the client with TLS (one run, 327 us per operation) has 33% in
libcrypto, 4% in libssl, 12% in `memmove` and 23% in the kernel. `openssl speed` gave 2.4 GB/s at that
time. The cipher is thus about two thirds of the addition, and the copies through OpenSSL's record
buffers most of the rest. Removing all of those copies would save at most 12%. Kernel TLS and a newer
OpenSSL were not tried.

## The rights of a controller

The HTTP server reaches its controller by RPC, with the controller's certificate. The role therefore
had the status, the disk list, the events and the risk scores on every controller, and over HTTP.

| Option | Outcome |
|---|---|
| Keep it | A controller can write the whole map through etcd anyway. But that key can be stored apart (`etcd_certificates`), and a score of 1 for every disk starts a storm. |
| Call the services in the process | No right is needed, but the HTTP thread would share the controller's state |
| Permit the four methods only to the controller's own certificate name | Chosen: one comparison |

The review found two larger gaps. Pushing scores needed an operator's certificate, which gave a health
model every volume; the role `scorer` now has only those four methods. And a disk that had given up
an extent told any client the extent's new disks, because the volume was checked only where a
replica existed. No block was exposed.
