# The base of a partial write

## Problem

In 65 of 100,000 seeds, a partial write took its base from a read quorum that lacked an
unacknowledged write. A concurrent read then returned that write, and the partial write undid it.

## Options

| Option | Verdict |
|---|---|
| Write the base back under a new version first | The same race, one step earlier |
| A conditional write | One replica accepts it and a write-back spreads it |
| A version just above the base | The abandoned write then overwrites an acknowledged one |
| Replicas promise to refuse older write-backs | Paxos. Readers would need ballots and promises would have to be durable, which changes the formats. |
| Ask every member and wait for all | A partial write would wait for the cutover whenever a server is down |
| Ask every member, wait for the write set, take the highest version | Chosen |

The search also fences each member that answers, so no write of a former writer can arrive there
later. It is needed once for each block and generation, and costs one round trip without data or
disk access. Whole-block I/O is unchanged. The writer's own failed write is not fenced, so the
writer keeps its contents instead. Beyond 256 such blocks it always searches, which misses only a
failed write that is still in flight.

Simulated, with a workload changed to provoke the anomaly (two blocks, a new writer about once a
burst, 60% partial writes, more partitions):

| Base | Runs with an undone write |
|---|---|
| Read quorum | 4 of about 1,500 |
| Search, and own failed writes | 0 of 12,000; on a later commit, 3 of more than 25,000 |

A later run of that workload, 6,000 seeds with other schedules, found an older bug. A fenced writer
read its successor's version, merged its bytes and stored the result at its own, lower version on a
replica that had not heard of the successor. A slow read returned that mixture, which belongs to no
order of the writes. The partial write now fails before it sends anything.

## What remains

In a transition from `{A, B, C}` to `{B, C, D}`, the writer hears B, C and D, and a reader hears A,
B and D. If only A has the write, the reader cannot know that C lacks it and has to return it. Spin
has this counterexample. Excluding it needs the promise above, so the checker keeps its exception,
but only for a write that was once stored without being on an intact disk of both `current` and the
write set.

## Partial writes before the generation is stored

A connection whose first write falls into a controller outage can write whole blocks, and then parts
of those blocks, whose stored versions fence the former writer. Its other partial writes wait and
can time out. Two ways to allow them were rejected on paper:

- Rely on the fence in the replicas' memory. If two of them restart while the write is delayed, the
  former writer gets an acknowledgement and the partial write overwrites it.
- Keep the client's previous, stored generation. An abandoned write of a writer that opened the
  volume in between then overwrites later acknowledged ones.
