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

## Wrong guesses and rejected options

- The stalls of just over 1 s suggested a timeout: the wait for the other members' refusals, or the gate of an unavailable extent. Neither occurred in the traces.
- Turns were first shortened on every server, and only for direct writes. Among 160 seeds of the simulation with two or three disks a server, two then had a request above 2 s, against none of 200.
  The probable causes are that the other host kept the ring although its reads waited, and that background work is due only 450 ms after a turn. Overdue reads now count too, and small servers keep their turns.
- Logging the first write too needs a durable join record without a block, which changes what a replay and a salvage may assume. It would still wait for a commit on the host.
- Avoiding hosts as substitutes needs the hosts in the controllers' reports, and helps no other direct write.

## What remains

Simulated with two disks a server, one run each:

- After a power loss of all servers for 6 s in a drain, the longest request took 21 s at the reference load, and the last extent had three copies 28 s after the return. At four times that load,
  above the capacity, verifications still advanced, but 19 of 256 extents were left after 40 s.
- Beside 30 times the reference load, the logged writes of light volumes took up to 1.9 s. The ring and the limit of frames do not tell volumes apart.
