# A server that paused briefly lost its extents (overload-4)

**Found by** a tester of release 0.4. One server paused for 300 ms of every second under a write load, and 1,790 extents left it for good within 20 s.

**Cause.** A client replaced a member that was 125 ms late, and a delay that recurred for four times that evicted it for good, without a budget.

**Fix.** Clients [tolerate the delays](../tolerated-delay.md) that they have lately seen, up to 500 ms, and only longer ones that recur for 10 s evict a member for good.
The tester's script then kept 255 of 255 extents on that server. The cost is a [higher p99 beside a server that is always late](../scale-out.md#50-servers), which is a known issue.

**Test.** `tests/simulation/stalling_server_test.cc`, which replaces the script.
