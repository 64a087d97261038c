# The write log stalled writes for seconds in an outage

**Problem.** `bench/failover/measure_outages.py` measured writes of 1.2 s after the kill of a server, against a target of 1 s, and of 4.1 s in a rolling restart.
Without spill zones, the same benchmark had failed requests after the kill, no catch-up within 90 s, and a request of 19 s after a rack's power loss, against 1.4 s with them.
A simulation of 6 servers with 10 `nearline` disks at 1.5 times the reference load showed the same without a storm. A trace of each slow write's attempts, and of the
reason for each direct write, found four causes. The figures are **simulated**, one run each.

| Cause | Change |
|---|---|
| A client repeats a write under the new entry within milliseconds. On the remaining members its first frame was not marked yet, so the retry became a direct write, which waited up to 2 s for that frame's destaging. | The retry waits for the mark. |
| The first write to a substitute is direct. A ring's host serves one such request in about 75 ms, so they waited for the end of its turn of 1 s. | A host with overdue clients ends its turn after 150 ms. |
| After a pause of the process, its frames were older than 6 s, which is the sign of a hung disk. All writes became direct, and kept the disk from destaging. | Frames do not age in a pause. |
| Clients left a silent server after 125 ms. The leader, which notices after 400 ms, returned each extent to it, and the write needed a second substitute. | The leader waits for the member's next heartbeat. |

| Longest write (ms) | Killed | Returns | Paused for 4 s | Resumes |
|---|---|---|---|---|
| Before, with volumes twice as large | 4,301 | 2,817 | 5,987 | 6,133 |
| The first two changes | 904 | 659 | 1,212 | 1,522 |
| All four | 904 | 659 | 583 | 145 |

**Cost.** More changes of the host while its clients wait; the effect on a storm's rate was not measured. A return to a member starts up to 100 ms later.

## Urgent destaging

With 20 instead of 10 disks a server, a killed server still stalled simulated writes for 1.5 s. Every write above 250 ms until the server's return was the first one to a substitute.
A trace of each device request showed that the data was written after 60 ms, and that its commit then waited for a second. A destaging round that has become urgent is one
stream with the priority of a client. It kept the arrival time of its first request, so it preceded the commit for all of its 60 to 100 seeks.

The same rounds made an overload last. At three times the reference load, which only spilling sustains, all disks paused for 0.7 s. A host serves few reads, so it did not count as busy,
and its round took a seek for each block. After 6 s its frames were overdue, all its writes became direct, and that slowed the round further.

| Change | Case (simulated, one run each) | Before | After |
|---|---|---|---|
| A commit whose handicap has passed takes the round's turn. | Longest write after a kill; 120 disks, 1.5 times the load | 1,089 ms | 254 ms |
| | The same around a clean stop; 60 disks | 855 ms | 395 ms |
| A round spills once it is urgent. | Longest request after the pause; 60 disks, 3 times the load | 9.3 s, and a backlog after 12 s | 2.6 s, and none after 4 s |
| A ring does not count the delay of its monitor's tick toward a stall. | A process pauses for 1 s in a request of 100 ms | The ring stalls, and the write is direct. | It is logged. |

On real processes, with these three and the four changes above, a killed server's longest request fell from 1.26 to 0.34 s, and that of a rolling restart from 4.11 to 0.59 and 0.54 s (measured; one run before).

**Cost.** The spill area fills sooner. Up to one commit in 12 service times interrupts an urgent round.

## Three times the reference load

`bench/storm/run.py --scenarios load-3` had requests of 80 s on 120 disks, and of 21 s with flash, on a host that lacked CPU time. Both causes above fit that, but the run was not reproduced.
With `--disk-count 60 --disks-per-server 10 --disk-gib 16 --extent-mib 256`, the programs before and after the changes both served the load (measured alternately, on a shared host of 32 cores with a load average of 40 to 90):

| Program | Read / write p99 in the drain (ms) | Longest request (ms) |
|---|---|---|
| Before | 42 / 72, 40 / 78, 40 / 74 | 212, 278, 234 |
| After | 45 / 79, 60 / 91, 50 / 77 | 640, 465, 260 |

The later program was slower in each pair, and missed the limit of the p99 in some window in two runs. That is unexplained. It also had other changes, and each program has its own random placement.
A simulation of this load gave equal latencies with and without the two changes of destaging.

## Wrong guesses and rejected options

- The stalls of just over 1 s suggested a timeout: the wait for the other members' refusals, or the gate of an unavailable extent. Neither occurred in the traces.
- Turns were first shortened on every server, and only for direct writes. Among 160 seeds of the simulation with two or three disks a server, two then had a request above 2 s, against none of 200.
  The probable causes are that the other host kept the ring although its reads waited, and that background work is due only 450 ms after a turn. Overdue reads now count too, and small servers keep their turns.
- Logging the first write too needs a durable join record without a block, which changes what a replay and a salvage may assume. It would still wait for a commit on the host.
- The clean stop looked like the cause of the rolling restart's 4 s, because it makes all writes direct. In the simulation it took 3 s, and its writes under 0.4 s, so a stopping server still serves.
- Giving each request of an urgent round a new arrival time was rejected on paper. Behind a deep queue, the round would get one request in each pass, and never end.
- Avoiding hosts as substitutes needs the hosts in the controllers' reports, and helps no other direct write.

## What remains

- The p99 after a rolling restart was normal after 21 and 9 s, and the next stop had to wait up to about 75 s for three copies. A probable cause, not traced: a restarted target of a drain counts as degraded until
  it has copied its whole extent, and that copy has the priority of a repair.
- Six servers of four disks of 2 GiB are about 85% busy at 1.45 times the reference load, once their spill areas are full. Writers then wait for the limit of 80 frames, and the simulated write p99 is 0.7 to 1.3 s without a fault.

Simulated with two disks a server, one run each:

- After a power loss of all servers for 6 s in a drain, the longest request took 21 s at the reference load, and the last extent had three copies 28 s after the return. At four times that load,
  above the capacity, verifications still advanced, but 19 of 256 extents were left after 40 s.
- Beside 30 times the reference load, the logged writes of light volumes took up to 1.9 s. The ring and the limit of frames do not tell volumes apart.
