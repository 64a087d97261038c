# A write before DISC was dropped after a sibling's earlier write (fencing-6)

**Found by** an independent tester (a model) of fencing and write order.

**How it showed.** A client wrote a block on connection A. Later it sent a write of that block and `DISC` on connection B,
and closed the socket without awaiting the reply. The unacknowledged write was dropped in 12 of 20 trials.

**Cause.** The fix of history-5 needs proof that B was open after A's write. It sought that proof only once B's write had
arrived, when a closed socket gives none.

**Fix.** TCP's acknowledgement of any reply on B counts as proof for all earlier writes of its siblings. So the write
completes if B has received anything since A's write. Otherwise it is dropped, and the client's next `FLUSH` on each other
connection to the gateway gets `EIO`, once. That is the only channel left: a socket that can still receive a reply also
acknowledges a probe, and its write completes.

**Proof that the remaining case has no fix.** B has no request outstanding. Compare two histories:

1. A's write is acknowledged. The client sends a write and `DISC` on B, and closes it.
2. The client sends the same on B and closes it, but the network loses those segments. A's write is sent and
   acknowledged. TCP retransmits B's segments.

The write must take effect in 1, and must not in 2. Unless the gateway sends something on B, it receives the same bytes at
the same times; a retransmission also has a new TCP timestamp. Both sockets answer keepalive probes. Only data gets
different answers, and it has to be sent before A's acknowledgement, after which B can be closed in both histories. But NBD
lets a server send only replies, and only six bytes are common to all. Each write of A needs a new byte, since B can be
closed after any of them. So from the seventh write on, the gateway must act alike in both histories. It keeps the
acknowledged data.

**Rejected.**
- Spending the six bytes on an idle connection. Closing a socket with unread data discards its unsent output, so the probe
  itself would lose requests before `DISC`.
- `IdlePeerCheck` in advance: it needs 2 s, so it misses the reported case, and it would expose every connection to its weaker proof.
- Closing B before A's write is acknowledged breaks multi-conn.

**Cost.** In history 2 the `FLUSH` fails although nothing is lost, and one that precedes B's `DISC` reports nothing. A reply
that follows a sibling's write takes four more system calls; CPU not measured. No format changes.

**Tests.** `ConnectionOrderTest`, `test_write_before_disconnect_completes_after_a_later_reply` and
`test_write_dropped_before_disconnect_fails_the_next_flush_of_its_client`. The remaining case is
`test_write_before_disconnect_follows_an_earlier_write_of_a_sibling`, expected to fail.

**An immediate FLUSH missed the drop (edges-6).** An independent tester (a model) of edge cases sent `FLUSH` on A directly after
closing B. It succeeded in 29 or 30 of 30 trials, because the drop is reported only after B's requests have ended. `FLUSH` now waits
for the requests of the client's connections whose peer has shut down. One on such a connection does not wait, since two would
deadlock. B's segments can still arrive after the `FLUSH`. The cost is one `poll` per sibling and `FLUSH`, and in an outage a `FLUSH`
waits with those requests; not measured. Tests: `test_immediate_flush_reports_a_write_dropped_before_disconnect` and
`ConnectionOrderTest.Flush*`.
