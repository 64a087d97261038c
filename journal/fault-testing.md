# Fault tests on separate machines

## Problem

One machine cannot show power loss or partitions. The test was written from the documents alone.
The method and the stall figures are in `docs/promises.md`. All figures here are measured, on
commit `68e9b31`, in three phases: process faults, faults of one machine, faults of all servers.

## What failed

| Observation | Details |
|---|---|
| A partition between one client and one server stalls writes for up to 3.4 s | Closed-loop NBD clients saw 1.8 to 2.1 s, the open-loop library client 2.9 to 3.4 s. The documented threshold is 1.5 s. In the two-way case, reads took 255 ms, and the shared volume's 248 ms. |
| `health` is `critical` with `min_copies` 1 after a single fault | One sample, 0.2 and 1.4 s after two partitions of the elected controller's machine healed; 103 and 42 of 128 extents were reported degraded. No second server was logged as offline. Guess: the reconnected controller answered from its own outdated heartbeats. |
| A cold start on busy disks takes over 10 s | At 300 IOPS per server, which served the load before the power loss, almost no read completed in the 10 s after each of two restarts. Three outages of 4 to 5 s thus became one of 34 s, and 2,898 `evac bench` requests and two NBD reads reached `io_timeout`. |
| Connections of one gateway fenced each other | After a gateway restart during a cold start, three writes failed with `EPERM`. Commit `0bc7106` addresses this, but was not in the tested binary. |
| A cold start with one etcd member absent serves nothing | 15 s, until that member returned. This is the launcher's design, and now a documented limit. |

With 2% packet loss everywhere, the longest read was 449 ms and the longest write 440 ms. With 20%
loss on one server they were 69 ms and 1,740 ms.

## What went wrong in the test

A fourth phase was to repeat the gateway restart on a newer commit, run a random sequence, and end
with `evac fsck`. The binary was replaced before the previous phase's final verification, so a new
`evac bench` ran against old servers. That step did not end within its 600 s timeout, which used up
the time on the machines, and the clients' logs were lost. Message fields had changed between the
two commits while the wire format version stayed 1, which is the probable cause. Verify before
replacing a binary, and give each step a short timeout.

The emulated power loss keeps `O_DIRECT` writes, so it cannot show that the store flushes. As
indirect evidence, one server's block device counted 145,142 flushes for 296,063 writes.

## One machine

`bench/failover/measure_stalls.py`, at a load average near 65 on 32 cores, three runs each:

| Fault | Longest write (ms) | Longest read (ms) |
|---|---|---|
| None | 11, 8, 16 | 9, 8, 15 |
| Killed server | 35, 35, 44 | 33, 19, 41 |
| Silent server | 545, 520, 546 | 31, 41, 45 |
| Killed server, etcd leader and elected controller | 1,253, 709, 666 | 18, 31, 26 |
| The same three silent | 703, 571, 617 | 33, 31, 46 |
