# Waits of NBD clients that stay open (connectors-19, field-8, J52)

**Found by** independent testers (models) of clients and of field use.

## Reads under `NOSPACE` (connectors-19)

A reconnection needs a commit, which etcd refuses under the alarm.

| Option | Why not |
|---|---|
| Read without the activation | A write of the former connection can then change a block that the guest has read. The search with `REMOVED_RULE=reconnection_activates` shows that. |
| Read, and never write again | Nothing can record the refusal, so the token writes after its next reconnection. |
| Fence the replicas with an uncommitted generation | Two gateways would choose the same one, and their ballots would collide. |

**A failed attempt.** The first option was built: a token's open that gets no commit succeeds, and only reads. The tester's script then passed. But in a simulation without controllers, the new connection read a block,
the former connection's delayed write was stored, and the next read returned other data. Nothing fences that write without a new generation. The code was not kept.

So the reads wait, as without a controller. `evac status` names the alarm, and the launcher ends it once a defragmentation makes room.

## A client without keepalive (field-8)

The client's request is acknowledged, so it sends nothing until it has another one. Only its own keepalive, or a packet with both ports of its connection, ends the wait. Each attempt ran once in the tester's script, with libvirt 9.0 and qemu 7.2.

| Attempt | Result |
|---|---|
| Print a `<disk type='file'>` whose path is qemu's `json:` form with `keep-alive` | libvirt refuses it: `Cannot access storage file`. |
| Add that node with `<qemu:commandline>`, and point the disk's `drive` at it with `<qemu:override>` | The socket has its keepalive, and closes. But libvirt manages a placeholder file, and `domblkinfo` reports that file's size. Both elements are parts of the domain, so `attach-device` cannot take them. |
| Start the second gateway with the first one's list of connections | It [resets](nbd-10-gateway-power-loss.md) the connection. But the list must survive the first machine, and a standby gateway already listens on the port that it would have to bind. |

The third is the way to a fix. It needs the lists in the map, with a commit for each connection, and a gateway that notices when an address becomes its own. That is a new replicated state, and was not built.

## `EIO` after a fence (J52)

A client that the fence cannot reach asks the write set for the generation. To answer `EPERM` beside two lagging members, every write would have to wait for the slow third whenever one controller is unreachable.
`EIO` says that the write can take effect, which is true, and [the design](../../docs/design/takeover.md#refused-writes) states the case.

With sessions, a simulation still gave `EIO`: both lagging members stored the write, and the resolution kept it. The fenced writer now asks for [a ballot that discards it](0.4-tcore-2-undone-write-is-read.md#an-interrupted-undo), and gets `EPERM`
(`RefusedWriteTest.WriteThatTwoLaggingReplicasStoreBesideASlowOneIsDiscarded`). `EIO` remains if the third member is silent for 5 s more, if a reader decides the block first, or on a shared volume. A restart of a controller was not scripted.
