# A read cache for hard disks

**Problem.** At the reference load, client reads take 29% of a `nearline` disk, and the seeks back to its copies 20%. No
[wait of the scheduler](storm-with-the-write-log.md#what-limits-the-rate) removes more than a tenth of those seeks. A read that needs no disk saves both:
25% hits raise the simulated rate with flash from 22.3 to 26.0 MB/s.

| Policy, for 1% of the blocks at Zipf 0.8 (simulated, 400 s from empty) | Hits |
|---|---|
| LRU | 18% |
| **Segmented LRU, 80% protected** | 26% |
| Admission at the second miss, with a history of 1 or 4 times the capacity | 28% |
| The most popular blocks, known in advance | 32% |

The history is a second table for 2%.

| Location | Verdict |
|---|---|
| The client | Saves the transfer too, but each gateway has its own copy, and the version query remains. |
| The flash device | 1% of a full server is terabytes. It needs an index, a format and more wear; not built. |
| The read-ahead cache | Its blocks leave when they are read, and it sees no destaging. |
| **Each disk's engine, in memory** | The index is at hand, so a stale block is recognized at the read, and no write path has to invalidate it. |

A quarter of the requests to a popular block are writes, each of which would cost a miss, so destaging replaces a cached block. Clients chose among equal replicas at random,
which would cache each block three times. They now order hard disks by a hash of the block.

The default of 1/8,192 of a disk, and at most 256 MiB, is what the memory of a server allows. It is 1% of the addressed data only if clients
address a small part of the disk. The benchmark's clients do, so the default would hold a tenth of their blocks. The benchmark therefore
turns the cache off, unless `--read-cache-share` sets its size. With 1%, one short run on real processes [missed the target](storm-with-the-write-log.md#real-processes) of 23 MB/s.
