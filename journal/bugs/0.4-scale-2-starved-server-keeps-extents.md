# A server that is always short of CPU time triples the write p99

**Found** on [50 virtual servers](../scale-out.md#after-release-04), as a regression of the [tolerated delay](../tolerated-delay.md): the median client's write p99 was 370 to 470 ms, against 105 to 171 in release 0.4.

**Cause.** A server whose stalls stayed below 500 ms never lost an extent for good, whether they took 1% or 65% of its time. Longer stalls gave temporary replacements, after which the leader returned the extent at once.
On 495 servers, 25 addresses caused all 15,000 timeouts of moves in the drain's first 100 s. The write that failed there after 30 s had one such member, which was replaced and returned six times in 70 s.
Then a second member stalled, so the extent had no prompt majority.

**Fix.** A client estimates the share of the time in which a machine is late (`LateShare`). Above one half, the machine gets no tolerance, and a write that waits for it moves the extent for good.

| Question | Choice | Reason |
|---|---|---|
| Which measure? | The share of the time, not the peak or the mean | A server that pauses for 300 ms of every second must keep its extents (overload-4). Its peak equals that of the starved one, and its mean is a third. |
| Which samples? | Pings at random times, about three a second | The other pings follow a slow call, so they overstate stalls. A ping beside a request was tried first: an independent tester showed that a client with a queue depth of 1 or 4 sends it just as a stall ends. The latency of calls includes the disks, and would evict hard disks beside SSDs. |
| How many? | A sequential test, from a late ping until it is refuted | A client of 495 servers calls each less than twice a second, so constant sampling would add over half to its packets. |
| Which budget? | One of the client's machines, or one in eight | If more are late, the cause can be the client's own link, and the rest could not take the load. It needs no state in the controllers. |

**Measured,** with the first kind of samples, on an idle machine with 12 servers and 1,000 writes a second, of which one server is stopped for 200 of every 300 ms. Three alternating runs each; the figure is the median of the write p99 of each second.

| Write p99, ms | First 10 s | Second | Third | Replacements |
|---|---|---|---|---|
| Release 0.4 | 2 | 1 to 2 | 1 to 2 | 180 to 210 |
| With the fix | 185 to 190 | 42 to 75 | 1 to 2 | 155 to 168 |

So the regression now lasts 10 to 20 s, which is the time that the test needs.

**Tests.** `StallingServerTest.ServerThatStallsMostOfTheTimeLosesItsWrittenExtents`, in which the longest write falls from 253 ms to under 125, and `ManyServersThatStallMostOfTheTimeKeepTheirExtents` for the budget.
`ServerThatStallsMostOfTheTimeLosesTheExtentsOfASerialWriter` has the tester's case.
