# Shared memory, busy polling and wake-up coalescing

All three were tuned on loopback, but clients reach storage over a network. Polling could take a whole
core, and the two reached into 12 files. Each was to stay only if it gained 10% between machines.

Measured at b1d93d9 on three servers and one client of 4 cores each, with a round trip of about 2 ms,
`none` disks in memory, and `evac bench` through the library. Runs of 4 s alternated. Operations a
second:

| Load | Both on | Without polling | Without coalescing |
|---|---|---|---|
| Depth 1, 4 KiB | 169 / 155 / 190 | 153 / 184 / 176 | 156 / 170 / 163 |
| Depth 1, 64 KiB | 169 / 214 / 202 | 201 / 204 / 175 | 243 / 200 / 183 |
| Depth 256, 4 KiB | 2,360 / 2,876 / 1,821 | 1,667 / 1,991 / 1,359 | 1,963 / 3,888 / 2,060 |
| Depth 256, 64 KiB | 2,684 / 3,379 / 2,364 | 2,365 / 2,570 / 1,319 | 2,676 / 2,976 / 2,419 |

Polling gains nothing at depth 1, the only load at which it starts. At depth 256 the first two columns
therefore run the same code, and their difference of up to 40% is the noise of this network. No gain of
coalescing shows above that, and on loopback it had gained 7%. A network with a round trip of 50 us was
not available; polling halved the latency of serial reads on loopback, and might gain there.

Both were removed; 3b6dbba is the last commit with them, and 896939c the last with shared memory.

On loopback TCP with plaintext disks, the 64 KiB mix lost little with all changes of 0.2.0. Three
alternating runs of 896939c and 07a1aa7, in thousand operations a second:

| | 896939c | 07a1aa7 |
|---|---|---|
| Library | 134 / 138 / 139 | 133 / 138 / 131 |
| NBD | 85 / 92 / 91 | 83 / 98 / 96 |
| NBD with TLS | 32 / 35 / 36 | 34 / 38 / 35 |
