# Speed of the data path

The goal was a sixth of Ceph's CPU time and four times its throughput. The first series of changes
gained next to nothing over the [first complete commit](first-complete-commit.md). The
[second](#second-series) removed a copy and, within one host, TCP.
[docs/performance.md](../docs/performance.md) has the figures and the machine.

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

## Wrong guesses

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

In the three runs of docs/performance.md, the first complete commit had 100 / 92 / 90 thousand
operations a second at 172 / 184 / 188 us. Shared memory gains 34 to 44% over it. TCP gains 7, -1 and
-2%, and uses 3 to 10% less CPU time.
