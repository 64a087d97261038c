# Open: a write before DISC is dropped after a sibling's earlier write (fencing-6)

**Found by** an independent tester (a model) of fencing and write order.

**How it showed.** A client wrote a block on one connection. Later it sent a write of that block and `DISC` on another,
and closed the socket without awaiting the reply. The unacknowledged write was dropped in 12 of 20 trials.

**Cause.** The fix of history-5 needs proof that the socket was open after the sibling's write, and a closed socket gives
none. The gateway receives the same bytes at the same times if the write was sent first and TCP had to retransmit it.
Executing it then would replace acknowledged data, which is worse.

**Rejected.**
- Any later TCP acknowledgement as proof: a closed socket with unsent data also acknowledges.
- Probing idle siblings in advance: only six bytes are available until the next reply, so the seventh write of a sibling
  brings the case back. A client that then disconnects also receives a truncated reply.
- `IdlePeerCheck` in advance: it needs 2 s, so it misses the reported case, and it would expose every connection to its weaker proof.

**Test.** `test_write_before_disconnect_follows_an_earlier_write_of_a_sibling`, expected to fail.
