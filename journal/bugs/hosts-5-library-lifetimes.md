# The library crashed in an exit handler, failed a submitted write, and kept a dead client's volume (hosts-5)

**Found by** an independent tester (a model) of the hosts.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A double free when a call failed in an exit handler | The thread's error message had been destroyed | The message is an array of 4 KiB | `test_static_handle_completes_its_writes_at_exit` |
| A submitted write got `EVAC_INVALID_ARGUMENT` when a completion closed its volume | The close overtook the queue of other threads' requests | It joins that queue | `CompletesSubmittedWriteWhenCompletionClosesTheVolume` |
| A killed polled client stayed the owner while its forked child lived | The child held the connections to the controllers | A child closes the library's sockets | `test_forked_child_keeps_no_connection_open` |
| The same for 13 minutes after its host lost power | The controllers' TCP keepalive was that slow | Accepted connections end after 75 s without an answer | `TcpTest` |

The owner's 60 s of silence follow, so another host can write about 140 s after a power loss. The first fix ended the connection
after 20 s. A tester of that fix showed that a network outage of 25 s then cost a live, idle owner its volume (edges-1).

**Cost.** Each idle accepted connection has a keepalive probe every 10 s instead of every 120 s, and a partition of over 60 s closes it.
CPU not measured. A response that is unacknowledged at the power loss still keeps the connection until TCP stops retransmitting.
