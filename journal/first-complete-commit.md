# The first complete commit

`e23b8ed7a56b3c738dc03a87321cba8cbc2d0aaf` is the first commit at which the whole system runs.
Nothing in it was profiled. It is the baseline of the speed work in [data-path.md](data-path.md).

    cmake --preset release && ninja -C build evac    # in a checkout of that commit
    bench/data_path/measure.py --binary CHECKOUT/build/bin/evac \
        --seconds 3 --server-mib 2048 --volume-mib 256

Measured, three runs, on an otherwise idle KVM guest with 32 AMD EPYC vCPUs and one virtio disk. Six
servers with two `none` disks each, eight volumes at queue depth 32, 64 KiB requests, every read
verified. CPU time counts all processes and the load generator.

| Workload | Operations a second | CPU per operation, us |
|---|---|---|
| tmpfs, mix (76% reads, Zipf) | 124,348 / 131,064 / 132,206 | 152 / 146 / 144 |
| tmpfs, reads | 188,785 / 192,493 / 192,423 | 102 / 100 / 100 |
| tmpfs, writes | 60,405 / 61,672 / 59,529 | 296 / 285 / 301 |
| tmpfs, mix through NBD | 85,870 / 92,858 / 80,683 | 235 / 219 / 244 |
| Disk, mix | 17,589 / 16,539 / 18,672 | 335 / 330 / 319 |
| Disk, reads | 30,706 / 30,087 / 30,402 | 233 / 236 / 225 |
| Disk, writes | 7,758 / 7,464 / 8,087 | 561 / 560 / 541 |

| Queue depth 1, median | Read, us | Write, us |
|---|---|---|
| tmpfs | 194 / 194 / 150 | 312 / 300 / 300 |
| Disk | 336 / 316 / 312 | 760 / 648 / 688 |

| Drain of one server, on disk | MB/s | Client p99 before, ms | During, ms |
|---|---|---|---|
| Under 5,000 operations a second | 634 / 776 / 681 | 2.1 / 2.0 / 1.8 | 70 / 58 / 72 |
| Idle | 1,003 / 1,087 / 1,011 | | |

This commit has no copy throttle, so the latency ratio has no effect on its drains.
