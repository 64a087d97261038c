# What the fixes of 0.3 cost

Measured alternately on 9d38269 (0.2) and c1d1fc5, on an otherwise idle virtual machine with 32 AMD EPYC cores. Nothing was tuned.

    bench/storm/run.py --disk-count 60 --disk-gib 32 --sample-verification --drain-timeout 75 --scenarios nearline
    bench/data_path/compare_builds.py --runs 1 --server-mib 1024 --volume-mib 128 --seconds 3 build/bin/evac

In the third pair, the machine waited over 400 s for its host's processors; in the others, under 3 s.

| | 0.2 | 0.3 |
|---|---|---|
| Storm, MB/s per healthy disk | 14.57, 14.48, 12.79 | 6.73, 7.01, 6.20 |
| Read p99 before it (ms) | 26.4, 26.6, 31.1 | 30.9, 30.5, 32.1 |
| Read p99 in it (ms) | 32.3, 32.2, 40.3 | 33.3, 33.3, 38.6 |
| Write p99 before it (ms) | 53.2, 53.9, 58.6 | 196.6, 198.8, 199.5 |
| Write p99 in it (ms) | 64.2, 65.2, 72.2 | 213.0, 211.6, 223.8 |
| Mix through the library, thousand operations a second | 114.5, 115.0, 33.7 | 96.8, 99.8, 36.3 |
| Its CPU per operation (us) | 170, 170, 298 | 201, 196, 313 |
| Mix through NBD, thousand operations a second | 90.2, 81.4, 28.5 | 81.0, 80.9, 30.1 |
| Its CPU per operation (us) | 240, 260, 396 | 272, 273, 422 |

The storm's loss agrees with the simulated cost of the [commit before each acknowledgement](bugs/journal-11-damaged-write-reverts.md).
