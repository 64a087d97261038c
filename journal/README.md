# Journal

The journal explains why evacstore is built as it is, and what was tried and failed. An entry describes the code and the
figures of its time. The [manual](../README.md#documentation) describes the present.

| Part | One file for each |
|---|---|
| [Decisions](#decisions) | Design decision: the problem, the options with their figures, and the choice |
| [Measurements](#measurements) | Series of runs, or review |
| [Bug records](bugs/README.md) | Bug: its symptom, cause, fix and test |

## Decisions

### Replication

- [Disk incarnations](disk-incarnations.md)
- [Replication protocol: departures from the starting design](replication-protocol.md)
- [Reads return only saved versions](reads-return-only-saved-versions.md)
- [A synchronization needs one witness of each copy set](synchronization-with-witnesses.md)
- [Stored data is keyed by its join](data-keyed-by-join.md)
- [Digests of 64 MiB ranges](range-digests.md)
- [A rollback beside an offline member](rollback-limits.md)
- [After a power cut, only the extents with two absent members wait](power-cut-with-absent-servers.md)
- [Blocks that no replica can read](unreadable-blocks.md)
- [The base of a partial write](partial-writes.md)
- [Reclaiming trim records](version-floor.md)
- [Shared volumes order their writes by reserved versions](reserved-versions.md)
- [A replica needs a lease to accept a write with a `client` certificate](layer-leases.md)

### Sessions

- [Ownership and settling](ownership.md)
- [Writer sessions: the client](writer-sessions.md)
- [Writer sessions: the map and the controllers](writer-sessions-controller.md)
- [Sessions that have only read, across an upgrade or a live migration](sessions-across-upgrade-and-migration.md)
- [A running writer keeps its volume](running-writers.md)

### Clients and gateways

- [Client library: copies and polling](client-library.md)
- [A client with a saturated link](client-overload.md)
- [No overload outlasts its cause](no-overload-outlasts-its-cause.md)
- [Priorities and elections of the controllers](controller-priorities.md)
- [The write log stalled writes for seconds in an outage](outages-with-the-write-log.md)
- [Tied reads](tied-reads.md)
- [Ranges, read-ahead and the client's limiter](ranges-and-read-ahead.md)
- [The library's sockets](connection-limit.md)
- [Why the connect timeout grows](connect-timeout.md)
- [NBD gateway: one thread per volume](nbd-gateway.md)
- [More than one core for a volume](worker-threads.md)
- [iSCSI and NVMe/TCP through the kernel's targets](kernel-targets.md)
- [The trash's clock, and the attachment's timeouts](trash-and-attachments.md)

### Volumes and snapshots

- [The layout of a striped volume](volume-layout.md)
- [The unit and width of stripes](striping.md)
- [An extent size for each volume](extent-sizes-by-volume.md)
- [Random volume ids](random-volume-ids.md)
- [Reservations and used space](reservations.md)
- [Disk classes](disk-classes.md)
- [Limits of a volume, and provisioners](tenant-limits.md)
- [Import and export](import-and-export.md)
- [Snapshots as layers inside an extent](snapshot-design.md)
- [Creating, keeping and scheduling snapshots](snapshot-creation.md)
- [Revert, clone, backup and mirror](snapshot-transfers.md)

### Disk engine

- [Disk layout](disk-layout.md)
- [Disk format 4](disk-format-4.md)
- [Damage to the journal, and large disks](journal-damage.md)
- [A write log for each server](write-log.md)
- [A flash device is a disk without extents](flash-device-as-a-disk.md)
- [A read cache for hard disks](read-cache.md)
- [I/O scheduling on one disk](io-scheduling.md)
- [Sharing one disk among volumes and copies](disk-fairness.md)
- [The path to a real disk](device-path.md)
- [Opening and scrubbing 20 TB disks](large-disks.md)

### Moves and placement

- [Placement, batches and the order of moves](placement.md)
- [Moves that others wait for, and the verification of a second copy](awaited-moves.md)
- [Wide scatter against copysets](scatter-width.md)
- [Source and size of copies](copy-path.md)
- [Fixed throttle against feedback](copy-throttle.md)
- [A window per connection instead of the central throttle](copy-window.md)
- [The copy window under jitter](copy-window-under-jitter.md)
- [The tail of a drain](tail-of-a-drain.md)
- [The leader samples the extents of a large storm](sampled-move-candidates.md)
- [A new block is refused before any replica stores it](new-blocks-lease-space.md)
- [Space in a rack outage, and rebalancing beside unsteady disks](rack-outages-and-making-room.md)
- [Failure detection](failure-detection.md)
- [Servers that stall keep their extents](tolerated-delay.md)
- [Risk score: a small monotonic model with fixed guards](risk-score.md)

### Map and etcd

- [The map service at fleet size](map-service-scale.md)
- [Packed map entries, and a load that outlasts compaction](packed-map-entries.md)
- [A starting shard loads one disk at a time](paged-shard-snapshots.md)
- [Group commits of volume records](group-commits-of-volumes.md)
- [A volume's record goes only to its members](volume-records-for-members.md)
- [Rebuilding the map from the disks](map-from-disks.md)
- [Why `evac map reconcile` can refuse](map-reconciliation.md)
- [A restored etcd waits for a member of every possible write set](restored-etcd-waits-for-every-write-set.md)
- [The etcd client: hedging, watches and paging](etcd-client.md)
- [Keeping an old etcd member from voting](etcd-launcher.md)
- [Five etcd members](five-etcd-members.md)
- [10,000 clients beside 4,800 shards](attaching-many-clients.md)

### Security

- [Authentication, authorization and local users](security.md)
- [Bounds on the three leaks of revoked certificates](bounds-on-revoked-certificates.md)
- [The memory of one certificate in an RPC server](rpc-memory-of-a-certificate.md)
- [Disk encryption and identity](disk-encryption.md)
- [TLS over a Stream](etcd-tls.md)
- [The cost of TLS](tls-cipher.md)

### Operations and upgrades

- [Setting up, maintaining and re-keying a fleet](fleet-operations.md)
- [The controller's HTTP listener](monitoring.md)
- [Checks of processes, volume traffic and the audit log](health-checks-and-audit.md)
- [The systemd units and real block devices](systemd-and-block-devices.md)
- [Tracking and starting the processes of a local cluster](local-cluster-processes.md)
- [Extensible formats](format-2.md)
- [One format at a time](upgrade-to-format-4.md)
- [Migrating a disk to format 4](disk-migration.md)

### Runtime and data path

- [Runtime: own tasks on epoll instead of Asio](runtime.md)
- [Speed of the data path](data-path.md)
- [Alternative designs of the data path](data-path-alternatives.md)
- [Shared memory, busy polling and wake-up coalescing](same-host-optimizations.md)
- [Shared memory between processes of one host](shared-memory.md)

### Testing

- [Deterministic simulation](simulation.md)
- [Model checking the replication protocol](protocol-model.md)
- [Load generator: which reads are stale](bench-verification.md)
- [Testing sessions with real virtual machines](virtual-machine-tests.md)
- [The time of a CI run](ci-time.md)
- [The first complete commit](first-complete-commit.md)

## Measurements

### Drains

- [What the fixes of release 0.4's losses cost](cost-of-the-fixes-of-0.4.md)
- [The storm on realistic hard disks](nearline-storm.md)
- [The drain rate with the write log](storm-with-the-write-log.md)
- [A storm whose disks die, hang, return errors and slow down](drain-acceptance-run.md)
- [Mixed request sizes on aged disks](aged-disks.md)
- [The latency ratio of a drain](latency-ratio.md)
- [Where a storm spends its time](where-a-storm-spends-its-time.md)
- [The drain on separate machines](scale-out.md)
- [Small packets](small-packets.md)

### Whole clusters

- [20, 100 and 600 servers on separate machines](large-cluster.md)
- [Fault tests on separate machines](fault-testing.md)
- [Integration of the new protocol](integration-of-the-new-protocol.md)
- [Snapshots, imports, limits and disk classes in release 0.4](volume-figures-of-0.4.md)
- [What the fixes of 0.3 cost](cost-of-the-fixes.md)
- [Benchmark runs of version 0.1.2](runs-of-0.1.2.md)
- [Small measurements of releases 0.1 and 0.2](small-measurements-of-0.1-and-0.2.md)
- [Figures of releases 0.2 and 0.3](figures-of-release-0.2.md)
- [The stalls of release 0.2](stalls-of-release-0.2.md)
- [Sizing figures of earlier releases](sizing-of-earlier-releases.md)

### Reviews

- [Tests that changed with the fixes of release 0.4](tests-changed-with-the-fixes-of-0.4.md)
- [The check of release 0.4.1](release-0.4.1-check.md)
- [The independent check of release 0.4](release-0.4-check.md)
- [Review of the tests that changed since release 0.2](review-of-changed-tests.md)
- [Review of the limits that release 0.2 stated](review-of-stated-limits.md)
- [Seeds and planted bugs of release 0.4](simulation-of-0.4.md)
- [Planted bugs that the tests of 0.3 missed](planted-bugs-in-0.3.md)
- [Check of the last changes of release 0.4](release-0.4-newest-changes-check.md)
