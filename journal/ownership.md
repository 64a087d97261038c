# Ownership and settling

## Problem

In 0.1.2 the latest open that wrote won, and all connections of a gateway shared one generation. Two hosts
could mount one volume, and a fenced host came back by reconnecting. A takeover also left the former
writer's last writes on some replicas, so blocks changed between two reads.

## Who may write

The owner is in the volume record, committed before the first write is sent.

| Question | Options | Choice |
|---|---|---|
| The host of an owner | Its host name, its own address, or the address that its peer sees | The peer's view: NBD sends no name, and containers share private addresses. A loopback client gets its gateway's address, or every host with a local gateway would be `127.0.0.1`. |
| A generation that changed since the open | Always refuse, or only if another owner changed it | Only another owner. Spin finds both safe, and the first refuses an owner that opens two gateways and then fails over. |
| Agreeing that an owner is silent | A lease in etcd, the view of one controller, or a challenge in the record | The challenge. A lease costs a commit per owner and interval, and one controller can be cut off from a live owner. |
| The owner's connections on other gateways | List them in the record, let the writer retry its release, or record a pending release | A pending release. A crash would leave list entries forever, and a library process exits after its close. Two concurrent closes can each see the other's outdated report, so the controller rechecks. |
| Read-only certificates | A subject field, or a role | A role. A 0.1.2 server would ignore the field and allow writes. |

A first draft let one request both check a held generation and take over if it was gone. A hedged
duplicate that arrived after the release would have made a closed client the owner, so these are two requests.

## Settling

These options were reasoned through, not built:

| Option | Why not |
|---|---|
| Every read of an older generation waits for three replicas | After any reconnection that is nearly every block, so one dead server would stop reads. |
| Settle on the highest version, as partial writes did | A paused server stores a write that was refused with `EPERM`, and that write would win. |
| Connections without ownership rewrite too | Two of them can choose different versions, which needs consensus. |
| Only remember what was read, and never rewrite | The memory is lost with the gateway, after which the same owner sees the block change. |

So the record says whether the volume is settled, a clean handover keeps it so, the owner rewrites what is
not final, and a connection that is not the owner yet has its reads checked before its first write.

The cost is that a rewrite discards an unacknowledged write. Another client that reads during the rewrite
can see that write once, if a synchronization spreads it or it reaches other replicas than the owner does.
The simulation showed this in 6 of 3,000 seeds, mostly for another reason: a replica that already held the
rewrite counted as a holder of the discarded write, because its version was higher. Readers now prefer the
rewrite, and such a replica refuses the write-back. Closing the rest would need ballots in synchronizations.

The history check has no exception for the rest. Counting a discarding rewrite as a write was tried, and would
also have accepted a rewrite of zeros that undoes a concurrent acknowledged write. With the two rules above,
12,000 seeds pass without it (simulated). A seed that does reach the remaining case fails as not linearizable.
