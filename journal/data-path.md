# Speed of the data path

The goal was a sixth of Ceph's CPU time and four times its throughput. The first series of changes
gained next to nothing over the [first complete commit](first-complete-commit.md). The
[second](#second-series) removed a copy and, within one host, TCP. The [third](#third-series) removed
packets and wake-ups.
[docs/reference/performance.md](../docs/reference/performance.md) has the figures and the machine.

## Roofline

`bench/data_path/roofline.py` times the bare transfers with as many threads as the benchmark has.
One run, measured; the checksum is computed from 40 GB/s.

| Step | CPU, us | Per read | Per write |
|---|---|---|---|
| 64 KiB from or to tmpfs | 16 | 1 | 3 |
| 64 KiB over loopback TCP, with its small message in the other direction | 46 | 1 | 3 |
| A small request and response | 21 | 1 | 0 |
| CRC32C of 64 KiB | 1.7 | 2 | 4 |
| Total, us | | 87 | 192 |

The mix therefore costs 112 us in transfers alone, and the data path takes 134 to 155 us with
verification. A sixth of Ceph is about 125 us. 330,000 operations a second on 32 cores allow 97 us,
which is below what these transfers cost. Getting there needs fewer copies, not faster code around
them. In profiles of the mix, two thirds of a server's time is in the kernel, the largest entry is the
kernel's copy, and no function of this project exceeds 3%.

More parallelism makes it worse, which suggests that memory traffic is the limit (1,000 operations a
second, and CPU us): 6 shards 68-91 at 129-173; 12 shards 107-123 at 150-170; 24 shards 92-113 at
174-198; 18 shards and 14 clients 103-119 at 227-244; queue depth 128, 82-89 at 196-209. The default
number of threads stayed.

## Each change by itself

The switches are in commit `e209696` (`EVAC_EXPERIMENTS=NAME`). Measured with `measure.py --seconds 2
--server-mib 1280 --volume-mib 160 --tmpfs mix --disk`, in three alternating rounds.

| Change | 1,000 operations a second | CPU, us | Decision |
|---|---|---|---|
| None | 122 / 85 / 105 | 154 / 213 / 175 | |
| `huge_tmpfs`: disk files on tmpfs in huge pages | 134 / 86 / 112 | 142 / 208 / 163 | Kept; no effect on real disks |
| `frame_pool`: LIFO pool of coroutine frames | 127 / 93 / 105 | 147 / 195 / 174 | Kept |
| `hash_index`: hash lookup of extents | 130 / 89 / 105 | 147 / 202 / 174 | Kept |
| `reno` instead of BBR | 121 / 101 / 103 | 155 / 182 / 178 | Removed |
| `share_send`: version queries join a pending send | 118 / 97 / 105 | 158 / 190 / 173 | Removed |

The kept three were no slower in any round and each removes an entry of the profile, but their gains
of 0 to 10% are smaller than the spread between rounds. A later series, on top of them:

| Change | 1,000 operations a second | CPU, us | Decision |
|---|---|---|---|
| None | 109 / 130 / 139 | 155 / 144 / 134 | |
| `busy_poll`: poll up to 250 us while waits are short | 118 / 138 / 135 | 157 / 140 / 142 | Removed |
| `eager_send`: send a block before anything else runs | 108 / 128 / 123 | 159 / 146 / 149 | Removed |
| `short_rounds`: yield after each received block | 104 / 130 / 126 | 165 / 147 / 147 | Removed |
| All three | 120 / 125 / 114 | 160 / 154 / 166 | |

Two kept changes have no figure of their own from the quiet machine:

- A partial read transfers only its range, which is a sixteenth of the bytes for 4 KiB. Such a read
  takes 48 us of CPU time, where a whole block took 100 us.
- Copies use one request of 272 KiB instead of four of 1,088 KiB while a solid-state disk serves
  clients. The first complete commit drained at 630 to 780 MB/s with a client p99 of 58 to 72 ms.

## Total

The first complete commit and `b83c0d9`, alternately, with the same command and the suite `nbd`. The
gain is within the spread between runs, except for the prefill.

| 1,000 operations a second, at CPU us | First complete commit | `b83c0d9` |
|---|---|---|
| Mix | 119 / 124 / 120 at 159 / 152 / 154 | 123 / 118 / 133 at 151 / 158 / 139 |
| Mix through NBD | 82 / 81 / 91 at 241 / 241 / 223 | 78 / 90 / 89 at 241 / 218 / 221 |
| Prefill | 37 / 39 / 37 | 43 / 41 / 46 |

## Second series

Measured with fio, which verifies every read, on 32 quiet cores: four alternating runs of 2 s, with
`--server-mib 1280 --volume-mib 160`. Verification adds about 12 us to each operation.

| Over TCP | 1,000 operations a second | CPU, us | Decision |
|---|---|---|---|
| None | 74 / 80 / 78 / 78 | 207 / 195 / 195 / 193 | |
| Buffers and frames in huge pages | 76 / 81 / 77 / 80 | 197 / 192 / 196 / 193 | Kept; see below |
| That, and reads into the caller's memory | 101 / 105 / 109 / 109 | 172 / 164 / 160 / 160 | Kept; the base of the next rows |
| `reno` | 102 / 108 / 116 / 111 | 167 / 163 / 154 / 160 | Removed |
| Socket buffers of 2 MiB | 99 / 105 / 111 / 115 | 170 / 163 / 157 / 156 | Removed |
| At least 150 us between two sleeps of a loop, for larger batches | 110 / 105 / 106 / 111 | 166 / 170 / 167 / 162 | Removed |
| 4 MiB per stream and round instead of 512 KiB | 107 / 108 / 108 / 114 | 160 / 161 / 160 / 154 | Removed |
| One disk and thread per server | 77 / 92 / 85 / 89 | 164 / 142 / 152 / 146 | The default stayed |

| Over [shared memory](shared-memory.md) | 1,000 operations a second | CPU, us | Decision |
|---|---|---|---|
| With both kept changes | 133 / 135 / 148 / 132 | 133 / 132 / 122 / 137 | Kept |
| Without huge pages | 135 / 147 / 132 / 134 | 128 / 122 / 130 / 133 | |
| Without reads into the caller's memory | 98 / 103 / 105 / 103 | 152 / 147 / 147 / 147 | |
| At least 150 us between two sleeps | 162 / 146 / 142 / 145 | 113 / 124 / 125 / 127 | Removed: the ranges overlap, and it adds latency |
| 128 KiB per stream and round | 142 / 134 / 138 / 141 | 126 / 135 / 123 / 125 | Removed |

- **Reading into the caller's memory** gains 30 to 35%, far more than the 5% that the copy had in a
  profile on 8 cores. fio's eight threads are probably the bottleneck. Only the first request of an attempt gets
  the memory, so a hedged response cannot overwrite checked data; a cancelled call redirects the rest
  of its payload, and a write-back sends a copy.
- **Huge pages** gain nothing beyond noise: 128 against 131 us in ten more pairs on 8 cores. The change
  stayed because it also made one pool of two.
- **Writing from the caller's memory** was not built. That copy is 1 to 2% of the profile, and the queue of a
  stalled connection can outlive the write.

Total at `051cd40`, in three alternating runs of 4 s on 8 cores of a busy machine, with four volumes
and one disk per server (`compare_cpu.py --baseline-binary`). So few cores limit Ceph most.

| Mix | 1,000 operations a second | CPU, us | Through NBD | CPU, us |
|---|---|---|---|---|
| Ceph | 7.7 / 7.6 / 8.3 | 932 / 939 / 851 | | |
| First complete commit | 37 / 38 / 36 | 173 / 163 / 171 | 27 / 30 / 27 | 239 / 213 / 239 |
| TCP | 43 / 42 / 40 | 144 / 147 / 152 | 32 / 30 / 28 | 202 / 211 / 225 |
| Shared memory | 50 / 53 / 53 | 121 / 111 / 112 | 34 / 37 / 33 | 188 / 165 / 192 |

With the cores as the limit, NBD gets only 61 to 70% of the library over shared memory.

## Third series

A profile of the mix over TCP, grouped by call stack instead of by symbol, contradicted the belief
that copies dominate. Shares of all CPU time, on an EPYC of the Zen 5 generation:

| Work | Share |
|---|---|
| TCP's work for each packet, at 4.5 packets an operation; a quarter of them only acknowledge | 24% |
| Socket copies, with the allocation, zeroing and release of their pages | 15% |
| Waking the receiving thread, nearly all of it paid by the client | 10% |
| tmpfs | 6% |
| This project's code, with its allocator and checksums | 26% |
| fio's data and verification | 9% |

The client's eight threads were saturated and the servers' twelve were not. The switches are in commit
`90ce09f` (`src/base/x.h`). Measured alternately with fio, 2 s a run; cells give 1,000 operations a
second and the median CPU time in us. Zen 5 had 20 cores of a shared machine, and Zen 3 had 32 quiet ones.

| Over TCP | Zen 5 | Zen 3 | Decision |
|---|---|---|---|
| None | 113 / 115 / 125 / 124 / 119 at 135 | 100 / 105 / 101 / 104 at 169 | |
| Send before receiving | 134 / 122 / 134 / 139 / 138 at 120 | 105 / 109 / 105 / 114 at 163 | Kept; the base of the next rows |
| Coalescing at 250 us (Zen 3: 200) | 147 / 143 / 147 / 136 / 144 at 121 | 114 / 117 / 113 / 122 at 161 | Kept, at 300 us |
| Coalescing at 500 us (Zen 3: 400) | 141 / 136 / 143 / 136 / 136 at 123 | 116 / 111 / 111 / 127 at 160 | |
| Coalescing at 800 us | 130 / 127 / 136 / 129 / 128 at 127 | | |
| Prefetch the next free coroutine frame | 136 / 137 / 135 / 132 / 152 at 117 | 100 / 109 / 102 / 114 at 166 | Removed: the sign depends on the processor |
| Finish each event before the next | 133 / 124 / 125 / 127 / 146 at 127 | | Removed |
| Read from replicas that already have unsent requests | 134 / 127 / 138 / 123 / 148 at 118 | | Removed; useless with hundreds of servers |
| Write from the caller's memory (unsafe; an upper bound) | 143 / 133 / 128 / 134 / 155 at 120 | | Removed |

- **Send before receiving** is one line in the polled client. It had read all responses first, so
  each read sent an acknowledgement of its own, and the servers waited meanwhile. Packets fell from
  4.3 to 3.8 an operation.
- **Coalescing** moves the wake-up from the client's interprocessor interrupt to the server's timer. It
  saves no CPU time in total, but the client is the bottleneck: 7% more operations, and p99 fell from
  5.1 to 3.8 ms and from 4.7 to 4.0. Over shared memory it gained 9 to 10% on both machines. A first version
  made the whole server thread sleep, which would also delay disk completions and other clients. A
  server cannot see that a client is saturated, so the client sends a hint, as for busy polling.
- **ThinLTO** gave 119 / 121 / 117 / 119 / 117 / 117 against 113 / 123 / 113 / 112 / 116 / 117. That is
  within the spread, and it slows every link.
- On Zen 3, socket copies and tmpfs take 36% instead of 21%, probably because the blocks cross
  between core complexes. The same code therefore gains less there.

NBD gains little from either change, so its share of the library's throughput fell. Its gateway
threads are about 75% busy and fio's 45%: 32 requests are too few to fill a pipeline of three stages
that each work in batches. A second thread for each connection was not built, because it adds two
wake-ups to every request.

### Large requests

Against Ceph, 4 MiB reads are the worst size, not 4 KiB writes. Ceph pays its overhead once for 4 MiB,
which leaves both systems with the same copies; those and fio are half of evacstore's CPU time.
Zen 5, TCP, queue depth 4, CPU time in ms per read:

| Change | Three alternating runs | Decision |
|---|---|---|
| None | 7.3 / 7.0 / 7.2 | |
| Finish each event before the next, so that the checksum finds the block in the cache | 6.9 / 7.1 / 6.8 | Removed |
| Prefetch frames | 7.4 / 6.7 / 6.7 | Removed |
| 16 instead of 64 blocks of a request in parallel | 6.5 / 6.6 / 6.5 | Removed: a single request would need four round trips |

## Fourth series: NBD with TLS and encrypted disks

The aim was a third less CPU time than `896939c` with TLS, which does not encrypt its disks. The
roofline of the mix on Zen 5, with 0.76 reads and 0.24 writes:

| Step | us each | Per operation | us |
|---|---|---|---|
| 64 KiB over loopback TCP, with its small message ([above](#roofline)) | 46 | 1 + 1.48 | 114 |
| A version query | 21 | 0.76 | 16 |
| 64 KiB from or to tmpfs | 16 | 1.48 | 24 |
| AES-GCM in the gateway and the servers (a loop, in the cache) | 5.0 | 1 + 2.96 | 20 |
| AES-GCM in libnbd's GnuTLS (from a profile) | 27 | 1 | 27 |
| AES-XTS (a loop) | 7.0 | 1.48 | 10 |
| CRC32C | 1.7 | 2.48 | 4 |
| Total | | | 215 |

Each block is copied twice per hop, by the kernel, and once per disk. Without batching, an operation
makes 3.24 round trips, so 13 socket calls. The sum leaves nothing for the protocol or the load
generator, and is already 70 to 80% of the 260 to 310 us that `896939c` took in its quietest runs on
this processor. A third less is therefore out of reach here without fewer hops.

| Change | Its own gain | Decision |
|---|---|---|
| [A TLS record layer](tls-cipher.md#a-record-layer-instead-of-the-provider) | 14% of the gateway's time | Kept |
| [XTS with VAES](disk-encryption.md#cipher) | 4 us a block in a loop, so 6 us an operation | Kept |
| Both, with the next row | 362 (345-383) us against 414 (398-432); `896939c` 399 (382-418) | |
| Pooled reference counts of buffers, and fewer atomic operations and coroutines for a frame | Not measurable alone | Kept |
| `TCP_NOTSENT_LOWAT`, for fair queuing | 180 (169-200) us against 185 (181-187) without, library, plaintext | Kept |
| mimalloc in huge pages | 457 (367-470) against 455 (415-516), seven runs on 8 cores | Not kept |
| tcmalloc, whose free lists are LIFO | 452 (391-500) against the same | Not kept |

Afterwards, the kernel has half of the gateway's and the servers' time, the ciphers 18%, and this
project's code with its allocator a quarter. Of that code, only the allocators exceed 1% each. In the
servers it has grown from about 38 to 54 us since `896939c`, while OpenSSL's records had cost them 24
(one profile of each).

## Wrong guesses

- **Kernel copies.** The largest symbol of the first profiles was the copy, but the many small symbols
  of TCP add up to more.
- **BBR's pacing.** On a loaded machine, `reno` seemed to gain 57%. On the quiet one it gained nothing.
- **Keeping blocks in the CPU cache.** The loss at queue depth 128 suggested processing each block to
  completion. It cost throughput, probably because it gives up batching of system calls and wake-ups.
- **Busy polling.** Unconditional polling saved about 30 us at depth 1 on tmpfs. The adaptive version
  gained little on the disk, and with it a read from the disk took 370 us of CPU time instead of 230.

## Causes of the misses

| Miss | Cause |
|---|---|
| CPU time and throughput over TCP | The roofline above, plus fio and its verification |
| Depth 1, drains | See [device-path.md](device-path.md) |
| NBD at 70% of the library | The library gained more; see the [third series](#third-series) |
| 4 KiB writes | The unit of replication is 64 KiB: one read and three whole writes |

Not tried: avoiding the first write to a
`fallocate`d page without `--prewrite`, whose cost was not measured (`measure.py --prewrite 0`).

## Against Ceph on two hosts

Two runs on another host, before a fix to the draining of fio's queue:

| Mix on tmpfs | 1,000 operations a second | CPU per operation, us |
|---|---|---|
| Ceph | 34 / 34 | 746 / 751 |
| Library, shared memory | 144 / 145 | 127 / 123 |
| Library, TCP | 110 / 117 | 162 / 155 |
| NBD, shared memory behind the gateway | 106 / 109 | 208 / 212 |
| NBD, TCP | 91 / 86 | 237 / 247 |

In the three runs of docs/reference/performance.md, the first complete commit had 100 / 92 / 90 thousand
operations a second at 172 / 184 / 188 us. Shared memory gains 34 to 44% over it. TCP gains 7, -1 and
-2%, and uses 3 to 10% less CPU time.

## Total of all series

Thousand operations a second at CPU us, each column measured alternately. docs/reference/performance.md has the
other rows of the second column. The third is from another host, with the prototype of the third series.

| | Zen 5, `fa27aaf` | Zen 5, `23eb3fb` | Another EPYC |
|---|---|---|---|
| Ceph | 28 / 29 / 29 at 787 / 782 / 767 | | 37 / 33 at 701 / 745 |
| First complete commit | 112 / 120 / 106 at 152 / 144 / 156 | 106 / 117 / 112 at 154 / 145 / 148 | |
| TCP | 136 / 129 / 131 at 131 / 137 / 134 | | 120 / 122 at 153 / 151 |
| Shared memory | 175 / 178 / 179 at 98 / 98 / 95 | | 160 / 161 at 117 / 116 |

Over the first complete commit, TCP gains 8 to 28% in these six pairs, and shared memory 48 to 80%. The
two commits differ only in hedging, so their difference is probably noise; the first misses the CPU
target over TCP in two runs.
