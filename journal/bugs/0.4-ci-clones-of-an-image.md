# Two tests of one cluster image exchanged data

**Found by** the check of the release (a model), which ran three such tests at once.

**Symptom.** In 2 of 19 runs of `test_migration_survives_repeated_kills[format-3-crashed]`, reading back failed. The one assertion that was kept named block 0 of the shared volume, which each of these tests overwrites at its end.

**Cause.** The tests run clones of one cluster, with its id and its disks' UUIDs. Until a server has registered, the image's map has its former address. In both failures,
another clone listened at exactly those ports. With that forced, three of three runs failed, because the cluster never became healthy. Alone in a network namespace, six of six passed.
The path of the block was not traced. The clones also shared the continuity records in `/dev/shm`.

**Fix.** These tests use ports above those of every image, and each has its own runtime directory. The product is unchanged: it cannot tell a clone of its whole cluster from itself.

**Test.** The fixture `isolate_clones` in `tests/integration/test_cluster_images.py`.
