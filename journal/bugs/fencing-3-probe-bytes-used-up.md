# Waiting writes blocked writes to healthy extents (fencing-3)

**Found by** an independent tester (a model) of fencing and write order.

**How it showed.** Four writes to a shared volume waited for a stopped server. The connection's write to a healthy
extent then waited until an unrelated read was answered.

**Cause.** The probes of history-5 had sent all four bytes of the next reply's magic number, so none could succeed.

**Fix.** Probes use the six bytes that all replies share. Beyond them, `IdlePeerCheck` accepts a peer that answers TCP's
keepalive probes, and sends neither data nor a FIN, for longer than its retransmission timeout can be. One keepalive
answer would prove nothing, because a closed socket with unsent data also answers.

**Tests.** `IdlePeerCheckTest`, and `test_waiting_writes_block_no_write_to_a_healthy_extent` with eight waiting writes.

**Cost.** An idle NBD connection gets a keepalive probe every second instead of every 5 s. A write that needs the check
waits at least 2 s after the client's latest request, and for as long as input is unread. A path that loses every
retransmission of a FIN, but no keepalive answer, defeats the check.
