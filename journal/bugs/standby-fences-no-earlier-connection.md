# A destination's reconnection fenced nothing

**Symptom.** Seed 250 of 90164d3d reported `block_index=0 changed under its session`. The three connections of the trace had one token, so the
first guess was an error of the monitor. It was right: [a connection with a token fences all earlier ones](../../docs/guide/nbd.md#abandoned-requests), and this one did not.

**Cause.** Before its first write, the destination of a live migration opens as a standby, which committed nothing. A guest sent that write, and reconnected as a standby
through another gateway. It read the old value there, and the abandoned write then claimed the volume and took effect. No acknowledged write was lost, because a later write of the
new connection needed a further reconnection. The Spin model hid the case: it let no standby read while any write was unacknowledged.

| Option | Verdict |
|---|---|
| Document it, like a failed write of the source | Nothing forces that limit here, because the destination can be fenced without ending the source. |
| A barrier at each such open | Needs no new state, but interrupts the source's writes and unsettles its volume. |
| **Each such open raises `contender_generation`, which a standby's claim must match** | One commit for each open. Only an earlier standby notices it, and reconnects. |

A claim no longer clears that value, because the source's claim would revive the earlier connection.

**Tests.** `OwnershipMachineTest.ReconnectionOfAStandbySupersedesItsEarlierConnection`, and the rule `standby_supersedes_standby` of the model, whose standbys now always read.
