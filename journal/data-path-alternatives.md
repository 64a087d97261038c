# Alternative designs of the data path

Four alternatives were built as prototypes in commit `710d6e8`, measured at `62c39ff`, and removed.
None was ever on by default, and none went through the Spin model or the simulation, because none was
kept. To repeat a row, build `62c39ff` and run:

    EVAC_EXPERIMENTS=reno,huge_tmpfs,frame_pool,hash_index,share_send,NAME \
        bench/data_path/measure.py --seconds 2 --server-mib 1280 --volume-mib 160 \
        --tmpfs mix depth1 --disk

All figures are measured, in three alternating rounds on tmpfs, on the machine of
[data-path.md](data-path.md). Identical runs differ by 15% there.

| Design (`NAME`) | Mix, 1,000 operations a second | CPU per operation, us | Depth 1 read, us | Depth 1 write, us |
|---|---|---|---|---|
| Current | 107 / 107 / 123 | 169 / 170 / 150 | 178 / 182 / 216 | 308 / 332 / 340 |
| `ring_sockets` | 108 / 123 / 128 | 175 / 153 / 147 | 190 / 194 / 196 | 316 / 320 / 332 |
| `relay_writes` | 87 / 75 / 100 | 197 / 222 / 175 | 196 / 172 / 198 | 468 / 396 / 488 |
| `leased_reads` | 121 / 139 / 137 | 152 / 139 / 138 | 142 / 116 / 140 | 340 / 288 / 324 |

## epoll or io_uring sockets: epoll

The prototype submits every `recvmsg` and `sendmsg` of a round with one system call and waits in the
ring (`SINGLE_ISSUER`, `DEFER_TASKRUN`). The expectation was a clear gain. The ranges overlap: the
time goes to copies, TCP and wake-ups, which both designs pay, not to entering the kernel. The ring
also makes cancellation block until the kernel has released the buffers, and would need epoll as a
fallback where io_uring is disabled. Multishot receive with provided buffers was not tried, because
its data is not page-aligned and would need another copy before `O_DIRECT`.

## Client fan-out or relay: fan-out

The client sends the block to one replica, which forwards it to the other two. The same three copies
cross the network, with one more hop and with the sending moved to the storage threads: the mix loses
19 to 30%, and a write at depth 1 takes 19 to 52% longer. Relaying would win only where the client's
link is the limit, since it carries a third of the write traffic. Loopback cannot show that.

## Quorum reads or leased reads: quorum

The prototype is the fast path of a lease holder: it asks one replica and trusts it. It grants,
renews and revokes nothing, so it is unsafe, and an upper bound of what leases gain.

Clock-free safety therefore costs at most 10 to 23% of the mix's throughput, 12 to 31 us of CPU time
per operation, and 36 to 76 us of a read at depth 1 on tmpfs. On a real disk the version query
overlaps the data read. Leases would make read correctness depend on bounded clock drift, and every
replacement of a replica would have to wait for a lease to expire. Correctness ranks above speed here.

## A standby disk: not kept

A write that has waited 5 ms, or whose replica has failed, also goes to a fourth disk and is
acknowledged by any three. The prototype has only this write path. It draws the standby from the
known disks instead of the map, and no recovery reads the standby's copies, so it is unsafe.

`--tmpfs faults --seconds 2` at 5,000 operations a second, in ms:

| Fault | Write p99.9, current | With standby | Longest stall, current | With standby |
|---|---|---|---|---|
| None | 59 / 74 / 64 | 68 / 49 / 59 | 64 / 74 / 66 | 69 / 51 / 62 |
| One disk 30 ms slower | 60 / 61 / 61 | 58 / 63 / 52 | 61 / 61 / 67 | 60 / 66 / 54 |
| SIGSTOP of a server | 512 / 307 / 573 | 59 / 40 / 64 | 547 / 311 / 578 | 59 / 45 / 66 |
| SIGKILL of a server | 87 / 56 / 68 | 58 / 48 / 45 | 89 / 59 / 70 | 64 / 52 / 45 |

The floor of about 60 ms is probably a flaw of this measurement: it included the first requests of the load
generator, which wait for connections and for the volumes to be attached. It hides any gain for the
slow disk and the killed server. The benchmark now skips the first half second.

The standby removes the half-second stall of a server that stops answering without closing its
connections. That is a real gain, and the only one of the four. Its cost is in the protocol: the
third copy of a write can be on a fourth disk, so every synchronization, move and `fsck` must include
the standby, each extent needs a fourth failure domain, and a skipped replica stays stale until
something copies to it. It was not kept because that design has not been modelled, and the current
stall is already 40 times shorter than Ceph's with its default heartbeat grace of 20 s.
