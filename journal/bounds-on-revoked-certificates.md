# Bounds on the three leaks of revoked certificates

**Problem.** In release 0.3, three kinds of process accepted a revoked certificate without any bound:
an [emptied controller](bugs/access-16-emptied-controller.md), an [emptied or restored etcd](bugs/runbook-5-restored-etcd-accepts-revoked-controller.md), and a
storage server or gateway that reached no controller. The last was the worst, because such a gateway kept serving whole volumes.
Running I/O must not come to depend on the controllers.

## A process that has lost its data

Both earlier entries conclude that no fix exists, because nothing that the process can reach knows the revocation. They overlooked the certificate
directory. It lies outside the cluster, records every revocation, and is where a reinstalled machine gets its credentials.

| Option | Bound | Cost |
|---|---|---|
| Short-lived certificates | Their lifetime | The authority's key must be online, and I/O depends on its renewals. |
| A new authority at every restore | None is accepted | Every server and application needs new credentials during an outage. |
| No handshake before three storage servers have reported | Those servers can lack it too | No `evac status` when it is needed most. etcd cannot ask storage servers, which have another authority. |
| **Install the revoked serials with the credentials** | None is accepted | `revoke` rewrites one file for each server role, and each bundle. |

`revoke` updates the bundles itself, so that "set it up with the same bundle" stays the whole procedure.

## A process that is cut off

| Option | Verdict |
|---|---|
| Refuse new handshakes once the controllers' list has a maximum age | Gateways and libraries connect to storage servers lazily and again after each reset, so running I/O would stop in a long outage of the controllers. Open connections would still leak. |
| Then accept only the certificates seen before | The revoked one is usually among them. |
| Take revocations from any storage server | No bound for a process that reaches none. |
| **A lease that a controller or a majority of nine witnesses renews** | Chosen. |
| The same with a majority of all servers | 360,000 connections at 600 servers, instead of 5,400. |

An expired lease suspends reads and writes in the TLS layer, so one rule covers RPC and NBD, and open and new connections. Closing the connections would have turned a
long network outage into I/O errors for NBD clients, which otherwise wait.

One witness suffices to adopt a serial. Requiring two would let a majority of which only one knows the revocation renew the lease without it. A
compromised witness can thus lock certificates out while no controller answers, as it could already at a controller without etcd.

## What no design avoids

- **The controllers are cut off from most servers.** For those servers, that equals a stop of all controllers, through which they must serve. They can only
  all serve or all wait, and the command names them as unconfirmed.
- **A whole machine is restored, with its credentials, and starts alone.** Its state equals that of a start at the time of the image. An etcd member that waits for a
  controller cannot tell the valid one from the revoked one, and a controller that waits for servers can get servers of the same age.
- **An isolated controller** could wait, but it is what tells an operator why etcd is down. It has no blocks and commits nothing.

## Encryption of the map

The cluster must return from a power loss without an operator, so a key for the map would be a file on the controllers' system disks. Where etcd runs beside a controller, whoever
has that disk has the key, and no design avoids that: only a key outside the disk helps, such as system-disk encryption with a TPM. The map holds no block and no key.

**Wrong guess:** that this made the whole row a limit. Encryption would protect a machine that runs etcd without a controller, which docs/operations/sizing.md recommends, and images of the
data directory. The second option was built:

| Option | Obstacle |
|---|---|
| Encrypt the values with the cluster key | An emptied controller gets that key from storage servers, which it authorizes by the map's revocations. Servers exchange keys only after a registration, so a cold start with emptied controllers would deadlock. A cluster of plaintext disks has no key. |
| A key in the controllers' credentials | The best one. A running cluster needs a step that enables it after all controllers have the key. Revocations must stay readable for the launchers, and the etcd keys of released names hold volume names. |
| Encrypt the data directory | Needs root, and its key is on the same disk |

With the first two, the values of an existing map stay plaintext until they change, because rewriting one changes its revision.

The step that enables a key already existed: the rotation of the authority first distributes a trust to every controller, checks that, and only then uses it. So the key belongs to the authority, and needs no
command of its own. A key that `certificates renew` added would have stopped the other controllers during a rolling update. Released names moved from the etcd keys into the values;
a hash of the name would fall to a dictionary. Extent pages stay plaintext, since they hold only numbers and are nearly all of a large map. The cost is a new dependency: a replaced certificate directory needs the former key file.

## Tests and cost

tests/integration/test_revocation_bounds.py has the two former expected failures. The older tests of revocations run without the installed file, so that they still
exercise the paths between processes.

Each read of an accepted TLS connection costs one more coroutine frame, and each read and write one reading of the clock; that was not measured. If the controllers and most witnesses are down for five
minutes, the remaining servers wait for a controller.
