# Waits of NBD clients that stay open (connectors-19, connectors-21, field-8, nbd-10, J52)

**Found by** independent testers (models) of clients and of field use. The options below were reasoned, and none was built.

## Reads under `NOSPACE` (connectors-19)

A reconnection needs a commit, which etcd refuses under the alarm.

| Option | Why not |
|---|---|
| Read without the activation | A write of the former connection can then change a block that the guest has read. The search with `REMOVED_RULE=reconnection_activates` shows that. |
| Read, and never write again | Nothing can record the refusal, so the token writes after its next reconnection. |
| Fence the replicas with an uncommitted generation | Two gateways would choose the same one, and their ballots would collide. |

So the reads wait, as without a controller. `evac status` names the alarm, and the launcher ends it once a defragmentation makes room.

## 1,024 waiting reads (connectors-21)

The gateway can reach a later request only by storing the earlier ones, so some bound remains. Cancelling the waiting reads would free their memory, and raise that bound. The gateway cannot tell them from reads
in a slow disk's queue, whose work would be repeated, and a repetition restarts a configured `io_timeout`. qemu has 16 requests in progress, and Linux's driver 128.

## A client without keepalive (field-8, nbd-10)

The client's request is acknowledged, so it sends nothing until it has another one. libvirt's `<disk>` element has no keepalive, and `<qemu:override>` reaches only the guest's device.
The machine that takes over an address would need the other gateway's list of connections, which is a new replicated state. [A firewall](nbd-10-gateway-power-loss.md) needs the sequence numbers too, and a privileged socket.

## `EIO` after a fence (J52)

A client that the fence cannot reach asks the write set for the generation. To answer `EPERM` beside two lagging members, every write would have to wait for the slow third whenever one controller is unreachable.
`EIO` says that the write can take effect, which is true, and [the design](../../docs/design/takeover.md#refused-writes) states the case.

With sessions, a simulation still gave `EIO`: both lagging members stored the write, and the resolution kept it. The fenced writer now asks for [a ballot that discards it](0.4-tcore-2-undone-write-is-read.md#an-interrupted-undo), and gets `EPERM`
(`RefusedWriteTest.WriteThatTwoLaggingReplicasStoreBesideASlowOneIsDiscarded`). `EIO` remains if the third member is silent for 5 s more, if a reader decides the block first, or on a shared volume. A restart of a controller was not scripted.
