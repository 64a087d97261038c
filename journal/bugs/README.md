# Bug records

Each record has a bug's symptom, cause, fix and test. A file name starts with the label under which the bug was reported.
[Known issues](../../docs/known-issues.md) lists the open ones, and the [journal](../README.md) the design decisions.

## Bugs of release 0.4

- [A `client` certificate changed a snapshot through a lagging server (clients2-1, connectors-18)](0.4-clients2-1-client-changes-snapshot.md)
- [A backup took half of its volume's limit (archive-10)](0.4-archive-10-backup-takes-half-of-limit.md)
- [A block got `ENOSPC` just after its trim (writelog-2)](0.4-writelog-2-enospc-after-logged-trim.md)
- [A change of class moved nothing (drains-12, drains-14)](0.4-drains-12-14-class-change-moves-nothing.md)
- [A client leased all free space (tenants-8)](0.4-tenants-8-leases-take-all-space.md)
- [A client that had opened 10,000 volumes was fenced while it wrote (clients2-3)](0.4-clients2-3-session-report-exceeds-its-limit.md)
- [A cluster refused the restore of its own large volume (backup-16)](0.4-backup-16-restore-of-large-volume.md)
- [A dead polled owner kept its volume, and a live one lost it (connectors-17, client-3)](0.4-connectors-17-client-3-polled-owner.md)
- [A deeply nested manifest crashed the backup commands (tenants-17)](0.4-tenants-17-nested-manifest.md)
- [A delayed creation gave a deleted UUID to other contents (snapshots-12)](0.4-snapshots-12-reused-uuid.md)
- [A deleted snapshot's version was never freed (A31, seed 780022757)](0.4-A31-retained-version-is-never-freed.md)
- [A deletion on the source rolled the secondary back (backup-2)](0.4-backup-2-secondary-goes-back.md)
- [A deletion that had failed took effect when a partition healed (clients2-5)](0.4-clients2-5-failed-deletion-takes-effect.md)
- [A device that died during its scan counted as an empty ring (followup-3)](0.4-followup-3-dead-device-reads-as-empty-ring.md)
- [A disk hosts rings before its addition is registered (open)](0.4-seed-541000812-ring-on-unregistered-disk.md)
- [A disk that could not store its replay never opened (writelog-1, writelog-4)](0.4-writelog-1-4-replay-keeps-disk-closed.md)
- [A drain could not enter a class in two racks (drains-6)](0.4-drains-6-drain-cannot-enter-two-rack-class.md)
- [A drain triples the write p99 of slow disks (site-7)](0.4-site-7-drain-delays-writes-on-slow-disks.md)
- [A drain's target damages a block after its read-back (drains-1, A9)](0.4-drains-1-damage-after-read-back.md)
- [A drive that hangs in a flush prevents its server's restart (J36, J37, J38)](0.4-J38-hung-flush-prevents-restart.md)
- [A failed demotion left no writable site (archive-6, field-6)](0.4-archive-6-demotion-without-snapshot.md)
- [A failed write could change a block under the destination of a migration (A16)](0.4-A16-failed-write-changes-migrated-block.md)
- [A flash device that returned after a rebuild stayed offline (fixes2-5)](0.4-fixes2-5-flash-device-stays-offline-after-rebuild.md)
- [A forced promotion combined snapshots of different instants (ttools-2)](0.4-ttools-2-promotion-mixes-instants.md)
- [A forced promotion of a group mixed two snapshots (backup-8)](0.4-backup-8-promotion-by-name.md)
- [A full record space lost and damaged snapshots](0.4-snapshots-2-full-record-space-loses-snapshots.md)
- [A full server aborted after its restart (review-2)](0.4-review-2-full-server-aborts-at-restart.md)
- [A gateway that had missed the fence of a shared volume refused later writers](0.4-final-tcore-1-missed-fence-refuses-shared-writer.md)
- [A gateway without controllers opened a partial volume (snapshots-6, connectors-2)](0.4-snapshots-6-open-of-partial-volume.md)
- [A group with a new member could not be promoted (field-5)](0.4-field-5-grown-group.md)
- [A guest on a gateway's machine was named by the floating address (connectors-5)](0.4-connectors-5-floating-address-names-guest.md)
- [A killed `volume detach` removed the device later (J48)](0.4-J48-killed-detach-removes-device.md)
- [A killed guest kept its restart from writing (connectors-4)](0.4-connectors-4-killed-guest-blocks-its-restart.md)
- [A killed guest's proxied first write took the volume (tfix-8)](0.4-tfix-8-proxied-write-takes-volume.md)
- [A killed reader kept a writer from releasing its volume (connectors-12, core-4)](0.4-connectors-12-killed-reader-prevents-release.md)
- [A large site confirmed a restored map without a possible write set](0.4-A12-restored-etcd-serves-old-data.md)
- [A late promotion let the base of the failback expire (archive-8)](0.4-archive-8-failback-base-expires.md)
- [A loss that was accepted during a pull was never restored (tools2-1)](0.4-tools2-1-loss-during-transfer.md)
- [A migrated guest wrote after `volume fence` (connectors-6)](0.4-connectors-6-guest-writes-after-fence.md)
- [A mirror without any pull raised no check (backup-13)](0.4-backup-13-no-first-pull.md)
- [A moderately slow disk still stalls writes (evacuation-10, open)](0.4-moderately-slow-disk-stalls-writes.md)
- [A partitioned gateway reported the size from before a growth (J19)](0.4-J19-former-size-in-a-partition.md)
- [A paused move blocked snapshots and trims (drains-4, drains-5)](0.4-drains-4-5-paused-move-blocks-sweep-and-floor.md)
- [A planned promotion lacked the last writes after an early `mirror start` (backup-11)](0.4-backup-11-early-mirror-start.md)
- [A power loss during a migration silently truncated a journal of format 1 (J14)](0.4-J14-migration-truncates-journal.md)
- [A power loss restored the mark of a confirmed disk](0.4-seed-61-erased-mark-returns.md)
- [A printed command ran a tenant's shell code, and lacked its options (tenants-5, tenants-11)](0.4-tenants-5-printed-command-runs-shell-code.md)
- [A probe sent stray bytes on an idle connection (connectors-13)](0.4-connectors-13-probe-corrupts-idle-connection.md)
- [A process of a new cluster got no revocation witnesses, or only one](0.4-ci-incomplete-witness-list.md)
- [A promotion printed a time after writes that it lacked (backup-7)](0.4-backup-7-creation-time.md)
- [A provisioner's refused commands left extents and snapshots (tenants-9, tenants-10)](0.4-tenants-9-10-refused-commands-leave-changes.md)
- [A rack's loss stopped the controllers (overload-1, overload-2, overload-3)](0.4-overload-1-rack-loss-stops-controllers.md)
- [A read times out on three saturated hard disks (open)](0.4-seeds-375-564-read-timeout-in-burst.md)
- [A reader disconnected a guest, or invalidated printed options (connectors-7, connectors-8)](0.4-connectors-7-8-reader-changes-other-sessions.md)
- [A rebuild merged the copies of former members (procedures-3, procedures-4, J7, J8)](0.4-procedures-3-missing-entry-counts-as-membership.md)
- [A rebuild never ended if devices had been formatted during an earlier loss of the map](0.4-final-ttools-5-second-rebuild-never-ends.md)
- [Empty disks block a second rebuild, and concurrent backups block a mirror](0.4-final-tfinal-1-2-open-finds.md)
- [A full secondary never recovered, and its full backup ended no chain](0.4-final-tfixb-2-3-full-secondary-and-its-backups.md)
- [A rebuild never ended under an id that only flash devices had](0.4-final-tfixb-6-flash-id-blocks-rebuild.md)
- [A rebuild took the writes of one history for outdated](0.4-J6-floor-of-other-history-erases-blocks.md)
- [A refused or failed revert left an intact volume partial (snapshots-8, snapshots-9, snapshots-10)](0.4-snapshots-8-9-10-revert-stays-partial.md)
- [A refused session wrote after `volume unfence` (connectors-11, core-3)](0.4-connectors-11-refused-session-writes-again.md)
- [A removal without --force gave up a write log (writelog-3, writelog-5)](0.4-writelog-3-5-removal-gives-up-log.md)
- [A repeated backup exited 0 for a name that was not durable (followup-7)](0.4-followup-7-backup-not-durable.md)
- [A reserved volume got `ENOSPC` in an approved stop (drains-11, J50)](0.4-drains-11-approved-stop-fails-reserved-volume.md)
- [A reserved volume with a snapshot took another reservation (snapshots-5)](0.4-snapshots-5-trim-takes-other-reservation.md)
- [A restart during the growth of etcd stopped the map](0.4-procedures-9-restart-during-growth.md)
- [A restart of the cluster cancelled a grace period (procedures-15)](0.4-procedures-15-restart-cancels-grace-period.md)
- [A restored image of etcd ended a lock](0.4-snapshots-13-restored-etcd-ends-lock.md)
- [A restored volume had silently left its group (archive-2, archive-3)](0.4-archive-2-restored-volume-leaves-group.md)
- [A revert released a user's hold (followup-8)](0.4-followup-8-revert-releases-hold.md)
- [A revert that a loss had interrupted left its volume partial for ever](0.4-revert-stays-partial-after-loss.md)
- [A rolled-back disk revived a discarded write (core-2, followup-1, A1)](0.4-core-2-discarded-write-returns.md)
- [A salvage that was accepted before the reconciliation left a snapshot ready](0.4-tools2-2-salvage-leaves-snapshot-ready.md)
- [A second certificate took a volume from its running owner (clients2-2)](0.4-clients2-2-other-certificate-takes-volume.md)
- [A second guest took the volume of a reconnected one (connectors-3)](0.4-connectors-3-second-guest-takes-volume.md)
- [A secondary that a pull had filled could not be promoted (backup-5, backup-12, backup-15)](0.4-backup-5-full-secondary.md)
- [A server crashed when it registered again during `disk add` (followup-4)](0.4-followup-4-addition-outlives-registrar.md)
- [A server stopped looking for its missing flash device (writelog-6)](0.4-writelog-6-late-flash-is-never-found.md)
- [A server that is always short of CPU time triples the write p99](0.4-scale-2-starved-server-keeps-extents.md)
- [A server that paused briefly lost its extents (overload-4)](0.4-overload-4-pausing-server-loses-extents.md)
- [A session report ended another tenant's writer, or exhausted a controller (tenants-3, tenants-4)](0.4-tenants-3-session-report-ends-other-writer.md)
- [A short outage failed writes of a deep queue (connectors-20, J59)](0.4-connectors-20-short-outage-fails-queued-writes.md)
- [A silent NBD connection counted as open (J22), and a proxy hides a closed one (A11)](0.4-J22-A11-silence-counts-as-proof.md)
- [A snapshot returned blocks that were written after it (core2-1)](0.4-core2-1-snapshot-reads-later-data.md)
- [A standby target took the address without the ownership (connectors-9)](0.4-connectors-9-standby-takes-address.md)
- [A stop after the removal of a dead disk was reported as unclean (fixes2-4)](0.4-fixes2-4-stop-after-disk-removal-is-unclean.md)
- [A stop left writes in the log, or looked clean although it was not (writelog-7, followup-5)](0.4-writelog-7-followup-5-unclean-stop.md)
- [A target without the cluster kept the floating address (connectors-14)](0.4-connectors-14-fenced-target-keeps-address.md)
- [A third site kept data beyond the end of a smaller snapshot (backup-1)](0.4-backup-1-stale-tail.md)
- [A timed-out NVMe write replaced the host's later write (tclients-3)](0.4-tclients-3-repeated-nvme-write.md)
- [A version floor caused two histories](0.4-procedures-13-floor-causes-two-histories.md)
- [A version that was destaged after its snapshot's deletion was never freed (seed 750000035)](0.4-seed-750000035-destaged-version-is-never-freed.md)
- [A write that got `ENOSPC` was read before its undo (tcore-2)](0.4-tcore-2-undone-write-is-read.md)
- [A write waited for the copy of its extent off two full disks (drains-10)](0.4-drains-10-write-waits-for-copy.md)
- [After a rebuild, an acceptance ignored the missing logs of other members](0.4-fixes2-5-acceptance-after-rebuild-ignores-logs.md)
- [After a transfer that does not fit, no revert fits either](0.4-ttools-3-4-failed-transfer-trims-changes.md)
- [An abandoned trim took effect after a later read of its session (tclients-1)](0.4-tclients-1-abandoned-trim-follows-read.md)
- [An abandoned write to a shared volume replaced a later one (core-1, followup-9, connectors-1, connectors-15)](0.4-core-1-abandoned-shared-write.md)
- [An approved window blocked all writes](0.4-procedures-7-window-leaves-one-rack.md)
- [An export left a hold that never ended (backup-14)](0.4-backup-14-export-leaks-hold.md)
- [An export mixed text into its image, or replaced a new file (backup-10, backup-18)](0.4-backup-10-export-targets.md)
- [An import purged the volume that another had just completed (backup-4)](0.4-backup-4-import-purges-complete-volume.md)
- [An open that never wrote failed a reader's export](0.4-tclients-open-fails-export.md)
- [An operator certificate alone destroyed a locked snapshot (tenants-1)](0.4-tenants-1-operator-destroys-locked-snapshot.md)
- [An operator's `accept-salvage` damaged a locked snapshot (fixes3-4)](0.4-fixes3-4-operator-salvages-locked-snapshot.md)
- [Blank disks hid a lost map](0.4-procedures-5-blank-disks-hide-lost-map.md)
- [Certificate commands widened access silently (tenants-16, -25, -26)](0.4-tenants-16-25-26-certificate-commands.md)
- [Concurrent backups destroyed a file or continued a former chain (backup-3, followup-6)](0.4-backup-3-concurrent-backups.md)
- [Deleting snapshots aborted all three servers of an extent (snapshots-1, review-1)](0.4-snapshots-1-deletion-aborts-servers.md)
- [Late heartbeats hid a critical status](0.4-procedures-12-late-heartbeats.md)
- [Library clients that read once exceeded `volume limit` (clients2-4)](0.4-clients2-4-short-lived-clients-exceed-limit.md)
- [Mirrors and backups took the data that a revert or promotion had given up (archive-4, backup-19)](0.4-archive-4-newest-snapshot-has-given-up-data.md)
- [Missed renames lost names, and restored a fence](0.4-procedures-14-missed-change-is-merged-wrongly.md)
- [No command rebuilt a map whose disks were all salvaged](0.4-procedures-8-salvaged-disks-block-rebuild.md)
- [No locked snapshot reached the secondary (archive-1)](0.4-archive-1-mirror-skips-locked-snapshots.md)
- [One certificate exhausted a gateway, or acted with its rights (tenants-13, -14, -15, -18, -19)](0.4-tenants-13-14-15-18-19-gateway-has-no-bounds.md)
- [One source stopped the mirrors of the others (tenants-7, field-2)](0.4-tenants-7-field-2-one-source-stops-other-mirrors.md)
- [One verified copy remained for a minute after a power loss (A24)](0.4-A24-one-verified-copy-after-power-loss.md)
- [One write after an incomplete rebuild dropped a locked snapshot](0.4-snapshots-14-incomplete-rebuild-drops-snapshot.md)
- [Operations before a late replay (J15)](0.4-J15-late-replay.md)
- [Overloaded disks make busy controllers record running servers as offline](0.4-scale-3-overloaded-disks-collapse-controllers.md)
- [Overwrites returned extents to a drained disk (A25)](0.4-A25-overwrites-return-extents-to-drained-disk.md)
- [Policies together exceeded the limit of snapshots](0.4-archive-7-policies-exceed-limit.md)
- [Reads of an unavailable extent blocked their connection (connectors-21, J60)](0.4-connectors-21-waiting-reads-block-connection.md)
- [Reads of holes waited for an absent server (core2-2, partly open)](0.4-core2-2-reads-of-holes-hang.md)
- [Repairs and drains wait for as long as clients replace replicas](0.4-scale-1-repairs-wait-for-completions.md)
- [Retired hard disks got new volumes, and kept those in the trash (field-3, field-7)](0.4-field-3-7-retirement-of-hard-disks.md)
- [Revocations while the map cannot tell (tenants-20, -21, -24)](0.4-tenants-20-21-24-revocations-without-the-map.md)
- [Snapshots changed after `accept-salvage` (snapshots-11, J3, A18, A2)](0.4-snapshots-11-acceptance-changes-snapshot.md)
- [Snapshots could read wrong blocks after an incomplete rebuild](0.4-A3-J9-J17-snapshots-after-an-incomplete-rebuild.md)
- [Snapshots failed beside a changing writer and a rolling restart (J57)](0.4-J57-sweep-misses-changing-writer.md)
- [Submitted writes exhausted the memory of the library's process (connectors-16)](0.4-connectors-16-library-copies-exhaust-memory.md)
- [The audit log lost operators' commands (tenants-6, tenants-12)](0.4-tenants-6-12-audit-log-loses-commands.md)
- [The connections of one certificate exhausted a server's memory](0.4-access-connections-exhaust-server.md)
- [The export of a shared volume had a state that never existed (backup-20, A8)](0.4-backup-20-shared-export.md)
- [The fence of a failback stopped its pulls, and then its application (backup-6, archive-5)](0.4-backup-6-fence-stops-failback.md)
- [The flash devices of retired servers kept the map unconfirmed (procedures-6, field-1)](0.4-procedures-6-retired-flash-blocks-map.md)
- [The forecast and `volume set-class` ignored the space of a class (field-4, field-10)](0.4-field-4-10-space-of-classes.md)
- [The import of a truncated pipe exited 0 (A4, backup-17)](0.4-backup-17-truncated-pipe.md)
- [The last writer wrote again after a refusal at another address (open)](0.4-tclients-2-refused-writer-writes-again.md)
- [The leases of refused writes kept space from other volumes (drains-9)](0.4-drains-9-refused-leases-starve-writes.md)
- [The probe of a refusing server prevented its replacement (tfix-1)](0.4-tfix-1-probe-prevents-replacement.md)
- [The pull of an earlier, larger snapshot read all its holes](0.4-ttools-reverse-pull-reads-holes.md)
- [The rebuild of the map exceeded etcd's request size (review-4)](0.4-review-4-rebuild-exceeds-a-transaction.md)
- [The release of a mistyped hold reported success (archive-12)](0.4-archive-12-release-of-absent-hold.md)
- [The relief of overfull disks stalled (drains-8, drains-13)](0.4-drains-8-13-making-room-stalls.md)
- [The remaining suspected losses and wrong answers of release 0.4 (J12, J18, J20, J21, J25, A7, A10)](0.4-J12-J18-J20-J21-A7-A10-suspected-wrong-answers.md)
- [The size of an extent omitted its retained versions (drains-2, drains-3, drains-15)](0.4-drains-2-3-15-extent-size-omits-snapshots.md)
- [Three regressions of fixes, and a gap in one (tfix3-1 to -4)](0.4-tfix3-regressions-of-three-fixes.md)
- [Three regressions of the fixes for missed snapshots](0.4-fixes2-1-2-3-regressions-of-unknown-limits.md)
- [Trim records that snapshots retain filled the index (snapshots-4)](0.4-snapshots-4-retained-trims-fill-index.md)
- [Two backup directories shared one hold (archive-11)](0.4-archive-11-directories-share-hold.md)
- [Two doubtful cases were served instead of awaited (A5, J26, A6), and J13](0.4-A5-A6-old-value-instead-of-a-wait.md)
- [Two failed listeners of etcd waited for each other](0.4-procedures-10-two-failed-listeners.md)
- [Two misread reports of smartctl](0.4-field-11-12-smartctl-fields.md)
- [Two servers formatted one drive, and a hung device blocked others](0.4-procedures-11-J46-formatting-locks.md)
- [Two tests of one cluster image exchanged data](0.4-ci-clones-of-an-image.md)
- [Volume records exceeded one message, so servers never started (snapshots-3, review-3, tenants-2)](0.4-snapshots-3-records-exceed-a-message.md)
- [Waits of NBD clients that stay open (connectors-19, field-8, J52)](0.4-connectors-19-21-field-8-J52-open-waits.md)
- [With a full record space, moving extents stay unconfirmed after a rebuild (open)](0.4-tcore-3-moving-extents-stay-unconfirmed.md)
- [Writes that a rebuild had taken in were freed](0.4-procedures-1-2-merged-writes-are-freed.md)
- [Writes took effect despite `ENOSPC` (drains-7, snapshots-7, J49)](0.4-drains-7-snapshots-7-refused-write-is-stored.md)
- [Writes wait for the controllers after a cutover that replaced two members](0.4-tcore-1-pair-cutover-needs-controllers.md)
- [Writes waited for the grace period beside a full and an offline member](0.4-write-waits-beside-full-and-offline-member.md)
- [Wrong advice on capacity, and faults of the web page](0.4-dashboard-1-9-misleading-reports.md)
- [`--full` of an earlier snapshot started no new chain](0.4-ttools-5-full-backup-continues-chain.md)
- [`--lock 6M` locked for six minutes (archive-9)](0.4-archive-9-months-as-minutes.md)
- [`NAME.fenced` did not appear for a device that could not write (connectors-10)](0.4-connectors-10-fence-file-does-not-appear.md)
- [`disk add` used a server's former address](0.4-procedures-16-former-address.md)
- [`fsck` counted two copies of a snapshot's block](0.4-tclients-fsck-counts-two-copies.md)
- [`key rotate` failed when its controller paused](0.4-key-rotation-waits-for-paused-controller.md)
- [`key rotate` rotated three times on a slow machine](0.4-ci-hedged-key-rotation.md)
- [`map reconcile` succeeds, but no volume opens](0.4-ttools-1-rebuilt-map-awaits-drained-servers.md)
- [`status` did not report the loss of both disks of a short set (A28)](0.4-A28-lost-short-set-is-not-reported.md)
- [`upgrade finish` overlooked a failed disk check](0.4-upgrade-finish-overlooks-failed-check.md)
- [`volume show` kept the controllers busy after its callers had gone (overload-5)](0.4-overload-5-volume-show-outlives-callers.md)
- [accept-salvage gave up the write logs of the other members (followup-2)](0.4-followup-2-acceptance-ignores-logs-of-peers.md)
- [qemu-img crashed on a long chain of backups (backup-9)](0.4-backup-9-long-chain.md)

## Replication and synchronization

- [A cached base undid zeros after an accepted loss](client-8-cached-base-after-loss.md)
- [A closed connection's first write replaced a later write](fencing-1-abandoned-first-write.md)
- [A corrupt copy that read-ahead found waited for the scrubber](replication-4-prefetched-corrupt-block.md)
- [A corrupt unacknowledged write was never repaired, and erased the last intact copy](engine-5-corrupt-unacknowledged-copy.md)
- [A former holder freed its copy before any member had read its journal back](former-holder-journal-read-back.md)
- [A partial write brought back the contents of an accepted loss](history-10-failed-write-revives-lost-data.md)
- [A partial write reverted bytes that a read had returned](journal-3-partial-write-undoes-read.md)
- [A record of a refusal excused a rolled-back disk from an acknowledged write](durability-1-refusal-record-excuses-rollback.md)
- [A refused write survives on a salvaged disk](seed-9104467-refused-write-survives-on-salvaged-disk.md)
- [A rejoining disk revived a discarded write](history-4-rejoined-disk.md)
- [A restart beside a dead server stopped their extents](copies-3-restart-beside-dead-server.md)
- [A restart just after a cutover, beside a dead server, stopped the extent](cutovers-3-restart-after-cutover.md)
- [A restarted member reverted its copy of an acknowledged write](seed-32713-acknowledged-copy-is-reverted.md)
- [A rollback to a former membership revived a discarded write if the record space was full](history-10-full-record-space-revives-write.md)
- [A merge of missed writes changed a snapshot](snapshots-merge-changes-snapshot.md)
- [An accepted salvage undid trims in snapshots](snapshots-salvage-undoes-trims.md)
- [A salvage revived a discarded write](history-9-salvage-revives-discarded-write.md)
- [A second restart beside a stopped server blocked their common extents](restarts-1-second-restart-loses-continuity.md)
- [A server that restarted without a path to its peers left its extents at two copies](audit-4-firewalled-restart.md)
- [A value that a read returned disappears after two faults](journal-16-read-value-disappears.md)
- [A value that reads had returned disappeared after one rollback](durability-6-read-value-disappears.md)
- [A write that reused a version was acknowledged and dropped](journal-30-equal-version-other-bytes.md)
- [An old clone took the id of an offline disk](journal-31-clone-of-offline-disk.md)
- [An outage ended the retries of a refused write](holders-1-outage-ends-retries.md)
- [In a takeover, a reader saw new data and then old](journal-1-takeover-read-inversion.md)
- [Moves wait beside a server that cannot connect to itself](restores-4-server-cannot-reach-itself.md)
- [Old clones of two offline disks confirmed each other](durability-3-two-clones.md)
- [Quick gateway restarts fenced the only owner](nbd-9-same-contents-new-version.md)
- [Reads that queued for 5 s never completed](replication-1-slow-reads-abandoned.md)
- [The check of an owner's reads had three exemptions](journal-24-owner-read-check.md)
- [The owner's settling rewrite undid its acknowledged zeroing](history-1-rewrite-undoes-zeroing.md)
- [The union rule undid decisions of a takeover](union-rule-after-takeover.md)
- [Writes hung without controllers after a drained server restarted](replication-2-refusal-without-entry.md)
- [A salvage was accepted beside an absent, intact member](snapshots-salvage-beside-an-absent-member.md)

## Sessions and takeovers

- [A cached record had outdated fenced owners](connectors-3-cached-fenced-owners.md)
- [A cached record made an old writer refuse a reconnection](claims-7-outdated-unfinished-writer.md)
- [A cancelled claim fenced its siblings](connectors-5-cancelled-claim-fences-siblings.md)
- [A certificate reaches a later volume of its name](journal-10-identity-by-name-and-address.md)
- [A clean close did not release the volume](client-6-7-close-without-release.md)
- [A client fenced its own new handle](client-11-own-release-fences-handle.md)
- [A closed connection's delayed write still changed a block that had been read](relay-2-4-delayed-write-after-read.md)
- [A closed connection's write replaced an acknowledged one after a gateway restart](owners-3-raised-generation-equals-claim.md)
- [A connection that was open under another owner could write](history-2-connection-under-another-owner.md)
- [A connection without controllers inherited a superseded writer](connectors-8-open-inherits-superseded-writer.md)
- [A connection without controllers superseded a later one](connectors-1-late-claim-supersedes-later-open.md)
- [A connection without controllers was refused for its host's earlier write](exports-4-outdated-record-refuses-owner.md)
- [A delayed open fenced a live writer](owners-2-delayed-open-fences-writer.md)
- [A delayed write changed a block that the reconnected owner had read](fencing-2-delayed-write-changes-read.md)
- [A delayed write escaped the comparison of reads](gateways-4-delayed-write-escapes-comparison.md)
- [A destination's reconnection fenced nothing](standby-fences-no-earlier-connection.md)
- [A first open without controllers left no record of the host's cache](connectors-7-open-without-controllers-adds-no-record.md)
- [A first write that had timed out took the ownership after the close](exports-2-delayed-claim-after-close.md)
- [A growth after a takeover left the volume unsettled](record-1-growth-prevents-settling.md)
- [A host got a false EPERM after its own write through another gateway](traces-3-outdated-record-refuses-owner.md)
- [A host with two interfaces had two owner names](connectors-5-owner-with-two-addresses.md)
- [A reader's write repeated opens until `io_timeout`](hosts-3-reader-write-repeats-opens.md)
- [A reconnect forgot a changed read](closes-4-reconnect-forgets-changed-read.md)
- [A reconnection forgot a provisional read](hosts-1-reconnection-forgets-provisional-read.md)
- [A reconnection is refused after a takeover from a partly stored write](caches-5-reconnection-after-partial-write.md)
- [A reconnection whose record had been displaced counted as a first open](gateway-1-displaced-cache-record.md)
- [A reconnection without controllers could count as the first open](hosts-2-later-open-takes-cache-record.md)
- [A superseded writer was acknowledged](record-5-superseded-writer-is-acknowledged.md)
- [A suspension lowered the versions of shared writes](closing-1-suspended-writer.md)
- [A write after `volume fence` got EIO instead of EPERM](fencing-4-fence-misses-new-writer.md)
- [After a failover in a healthy cluster, a reconnection refused the first write](caches-2-reconnection-after-failover-is-refused.md)
- [An idle polled client lost its volume](client-3-idle-polled-owner.md)
- [An open without controllers has no exact order](claims-3-6-order-of-an-open-without-controllers.md)
- [An open without controllers misjudged the generation limit](identity-1-cached-record-generation-limit.md)
- [An owner's own release refused its next write](closes-3-own-release-refuses-next-write.md)
- [Another host's generation counted as the session's own release](connectors-6-foreign-generation-as-own-release.md)
- [Blocks changed after a reconnected owner had read them](history-7-read-before-first-write.md)
- [Replicas that lagged behind a fence confirmed a refusal](traces-1-lagging-replicas-confirm-refusal.md)
- [Runs of qemu with equal generation limits shared one record](connectors-2-equal-limits-share-record.md)
- [Stored options of qemu never wrote again after a displacement](caches-4-reused-options-after-displacement.md)
- [The completion of a rebuild applied a change that had been reverted](owners-1-superseded-change-is-applied.md)
- [The first write after a gateway restart queried every block that had been read](gateways-3-first-write-rereads.md)
- [The last close of a client that had not written lost the pending release](hosts-4-last-close-loses-release.md)
- [The last report of a dead gateway refused its successor](late-report-refuses-successor.md)
- [The owner's new connection was refused for another connection's read](fencing-5-new-connection-refused.md)
- [The read log refused or stalled a reconnected owner's first write](relay-1-3-read-log.md)
- [Two hosts were one owner through loopback](hosts-2-two-hosts-are-one-owner.md)
- [Two slow controllers lower the versions of shared writes](closing-3-two-slow-controllers.md)
- [`unfence` revived a connection that had been refused](client-14-unfence-revives-connection.md)
- [`volume fence` failed if the owner released the volume meanwhile](simulation-3861-fence-of-released-owner.md)
- [With a controller down, a host with two addresses was another owner](hosts-6-owner-with-controller-down.md)
- [Writes that got EPERM took effect](journal-2-refused-write-takes-effect.md)

## Shared volumes

- [A connection that shared its gateway's writer fenced no earlier one](connectors-4-shared-writer-fences-no-claim.md)
- [A failed write with a fast clock replaced a later write to a shared volume](audit-3-fast-clock-revives-failed-write.md)
- [A write fence failed writes to a shared volume](history-6-fence-fails-shared-write.md)
- [An unacknowledged write replaced acknowledged zeros of a shared volume](audit-1-shared-zeroing-skips-failed-write.md)
- [One slow controller lowered the versions of shared writes](blocks-5-slow-controller-lowers-versions.md)
- [qemu lost small writes to a shared volume](reports-59-qemu-merges-small-shared-writes.md)
- [Queued trims of a shared volume fill a small index](blocks-4-queued-shared-trims.md)
- [The discard of a shared volume failed while one server was down](blocks-1-shared-discard-in-outage.md)

## Volume names and sizes

- [A connection to a volume's former name overwrote it](runbook-3-former-name-writes.md)
- [A gateway without controllers served the former volume of a name](client-1-former-volume-of-name.md)
- [A hedged creation committed again after the deletion of its keys](etcd-1-duplicate-creation.md)
- [A new connection got the size from before `volume grow`](hosts-1-reopen-reports-former-size.md)
- [A trash command without effect reported success](operator-14-trash-commands-without-effect.md)
- [An open connection read another hospital's data after a rename](access-1-connection-outlives-name.md)
- [One lagging server refused an authorized client after a rename](connectors-2-lagging-server-denies-new-name.md)
- [One lagging server served a former name with its peers' data](hosts-7-former-name-through-one-server.md)
- [Requests to a grown range failed through a controller without etcd](connectors-3-grown-range-from-outdated-map.md)
- [Seed 74994: the checker counted a closed handle as the owner](seed-74994-read-through-closed-handle.md)
- [`volume delete --purge` destroyed another volume](operator-1-purge-of-renamed-volume.md)
- [Zeros were read through the name of a deleted volume](journal-21-zeros-through-deleted-name.md)

## NBD gateway and attachments

- [A closed connection's backlog replaced later writes](history-5-backlog-of-closed-connection.md)
- [A closed connection's trim erased a later write](connectors-1-trim-follows-later-write.md)
- [A deep write queue timed out after the servers' pause had ended](gateway-2-queue-times-out-after-pause.md)
- [A dropped first write passed FLUSH](closes-1-dropped-first-write-passes-flush.md)
- [A fence of a shared volume ended with a restart, and its device dropped small writes](hosts-3-attached-shared-volume.md)
- [A kill during a growth deadlocked the device](identity-3-kill-during-growth.md)
- [A read overtook a write that its gateway had not parsed](exports-3-read-overtakes-unparsed-write.md)
- [A restart let a host with an outdated cache write](nbd-5-outdated-cache-writes-after-restart.md)
- [A write before DISC was dropped after a sibling's earlier write](fencing-6-write-before-disconnect.md)
- [Abandoned writes escaped the gateway's memory limit](nbd-7-memory-of-abandoned-writes.md)
- [An attachment cannot restart under NOSPACE on an unsettled volume](closing-2-attachment-restart-under-nospace.md)
- [An interrupted detach removed the device later](identity-5-interrupted-detach.md)
- [An unanswered write counted as completed](closes-2-unanswered-write-counts-as-completed.md)
- [`DISC` cancelled the requests before it](nbd-2-disconnect-cancels-requests.md)
- [FLUSH waited for a closed connection's read](closes-5-flush-waits-for-closed-reader.md)
- [Growing or restarting a busy attachment deadlocked it](nbd-3-device-calls-on-serving-thread.md)
- [qemu reconnected to another volume and overwrote it](nbd-1-reconnect-to-another-volume.md)
- [qemu waited two hours for a gateway that had lost power](nbd-10-gateway-power-loss.md)
- [Removing the package left attachments running](package-removal-leaves-attachments.md)
- [Requests stall after an attachment's restart or a power loss](journal-37-stalls-after-restarts.md)
- [Six faults of `attach` and `detach`](nbd-6-attach-and-detach.md)
- [The first writes of a reconnected client deadlocked](gateways-2-first-writes-deadlock.md)
- [The gateway disagreed with the NBD specification](nbd-specification.md)
- [`volume attach` lost its lock without stdin, and accepted a read-only device](closed-standard-streams.md)
- [`volume attach` printed the device of another volume](nbd-4-device-of-another-volume.md)
- [Waiting writes blocked writes to healthy extents](fencing-3-probe-bytes-used-up.md)
- [With TLS, `DISC` lost the end of the last reply](connectors-4-replies-lost-at-disconnect.md)

## Client library and connections

- [A child that returned from a completion ran its parent's requests](hosts-fork-in-completion.md)
- [A child that was forked during a thread's start aborted](ci-5-fork-during-thread-start.md)
- [A client that outlives its cluster](cluster-identity.md)
- [A client that was opened after OpenSSL's cleanup hung](clocks-5-open-after-exit-cleanup.md)
- [A deep queue starved requests and moved healthy extents](tenants-5-deep-queue-starves-requests.md)
- [A forked child deadlocked on the time zone lock](ci-2-fork-inherits-time-zone-lock.md)
- [A forked child still deadlocked beside the first open, or a close](identity-2-fork-beside-open-or-close.md)
- [A gateway with several threads served another cluster](recovery-9-gateway-threads-in-two-clusters.md)
- [A large write aborted the library's process](client-12-large-write-aborts.md)
- [A library request had no overall deadline](client-request-deadline.md)
- [A partition stalled writes beyond the bound of 1 s](journal-6-suspicion-threshold.md)
- [A permit outlived its client's share](ci-4-permit-outlives-client-share.md)
- [A read that timed out reported "no intact copy"](client-abandoned-read-reports-corruption.md)
- [A timeout was reported as "no intact copy", and late](client-5-timeout-status-and-bound.md)
- [A write queue longer than `io_timeout` failed every write](connectors-9-long-write-queue-times-out.md)
- [Cold clients time out on a saturated map service](journal-20-cold-clients-time-out.md)
- [Large writes never completed on a saturated link](replication-5-no-keepalive-in-first-frame.md)
- [The library aborted its process at the limit of threads](client-15-thread-limit.md)
- [The library crashed in an exit handler, failed a submitted write, and kept a dead client's volume](hosts-5-library-lifetimes.md)
- [With TLS, the library crashed its process at exit and deadlocked a forked child](client-2-9-library-exit-and-fork.md)
- [Doubtful reads delayed writes for seconds](seed-500000111-doubtful-reads-delay-writes.md)
- [Writes timed out in a burst on healthy hard disks](journal-7-write-timeout-in-burst.md)
- [Writes waited 4 s for an exhausted ring](seed-780001972-exhausted-ring.md)

## Disk engine

- [Six leads from a test of snapshots and the write log](leads-after-snapshots.md)
- [A bad sector in the journal delayed a salvage by 70 s](simulation-18741-bad-sector-delays-salvage.md)
- [A brief read fault at a start destroyed intact data](engine-4-read-outage-at-start.md)
- [A damaged acknowledged write reverted silently](journal-11-damaged-write-reverts.md)
- [A late ring lost its frames to an operation on another extent](write-log-late-replay.md)
- [A purge overflowed the journal for good](engine-2-journal-overflow.md)
- [A refused trim took effect after its journal commit had failed](requests-2-failed-commit-takes-effect-later.md)
- [A torn block passed its checksum](engine-1-torn-block-checksum.md)
- [`last_scrub_time` advanced while every read failed](media-8-scrub-time-without-reads.md)
- [One bad sector counted as 34 errors, and a grown device lost a superblock](engine-10-fast-bad-sector-and-grown-device.md)
- [One block's failed commit stopped the reads of its whole extent](commits-1-2-failed-commit-blocks-extent.md)
- [One lost block stopped all scrubbing of its disks](engine-3-lost-block-stops-scrubbing.md)
- [Tests did not notice metadata that fsck repaired](journal-25-fsck-metadata.md)
- [The page cache passed for the drive](engine-9-page-cache.md)
- [Writes reverted if both copies of the last journal page were destroyed](journal-end-marker.md)

## Disk handling and the risk score

- [A disk at a new path was refused as a copy of itself](operator-3-disk-refused-as-its-own-copy.md)
- [A disk that was added again served nothing](operator-2-readded-disk-serves-nothing.md)
- [A drive that hung while opening prevented a restart](platform-7-hung-device-prevents-restart.md)
- [A full system disk made healthy disks fail](platform-2-full-system-disk-fails-disks.md)
- [A hung drive blocked its thread](platform-1-hung-device-blocks-thread.md)
- [A pushed score did not drain an offline disk](evacuation-14-pushed-score-while-offline.md)
- [A replaced disk stays offline if its server reads another path late](replaced-disk-stays-offline.md)
- [A replacement disk stayed offline after its thread registered again](procedures-6-replacement-is-not-reopened.md)
- [A replugged drive was refused, and a zoned one accepted](removed-and-zoned-drives.md)
- [A reused drive was listed as encrypted and kept its plaintext](procedures-4-reused-drive-keeps-plaintext.md)
- [`disk show` does not name the undrain that overrules a pushed score](risk-1-overruled-score-is-not-explained.md)
- [Errors during an outage of etcd flagged no disk](platform-8-risk-evidence-is-ignored.md)
- [`health score` misread ordinary files](evacuation-13-platform-5-health-files.md)
- [`setup --device` formatted both paths of one drive](operator-11-two-paths.md)
- [The risk score ignored evidence of damage](risk-from-self-tests-spare-and-farm.md)

## Moves, repair and failure detection

- [A bad sector in a journal blocked a drain](cutovers-1-journal-sector-blocks-drain.md)
- [A cancelled move freed the last intact copy](moves-2-cancellation-frees-last-copy.md)
- [A cancelled move with a bad sector never ended](cutovers-2-cancelled-move-never-ends.md)
- [A delayed cutover committed onto two failed disks](cutover-onto-failed-disks.md)
- [A drain did not finish beside a disk that failed every write](record-4-unwritable-member-blocks-drain.md)
- [A drain exceeds its latency ratio](journal-36-drain-exceeds-latency-ratio.md)
- [A drain freed an intact last copy after a passing fault](media-2-last-copy-freed.md)
- [A drain freed intact copies before anybody had read the new ones](media-1-cutover-before-read-back.md)
- [A drive that failed every request counted as a copy](evacuation-2-failing-disk-counts-as-copy.md)
- [A drive that returned only zeros counted as a copy](durability-4-wrong-data-counts-as-copy.md)
- [A duplicate registration brought a dead disk back online](simulation-7023-duplicate-registration.md)
- [A failed former holder was safe to pull](moves-3-former-holder-safe-to-pull.md)
- [A flagged or dead substitute was not evacuated](evacuation-5-substitute-is-not-evacuated.md)
- [A gateway's restart on slow disks made qemu's later writes fail](hosts-4-restart-on-slow-disks.md)
- [A hard disk that failed its writes made clients time out](evacuation-9-write-errors-stall-writes.md)
- [A hung target held its source's buffers](media-9-hung-target-holds-buffers.md)
- [A member that its peers could not reach blocked a repair](evacuation-7-member-cut-from-peers.md)
- [A moderately slow disk stalled writes](evacuation-10-degraded-disk-stalls-writes.md)
- [A move did not read the journal of its targets back](journal-read-back.md)
- [A repair kept its third firewalled target for ever](runbook-1-move-keeps-third-firewalled-target.md)
- [A restart of the controllers restarted the grace period](evacuation-8-grace-period-restarts.md)
- [A restarted server that is short of CPU time flaps](journal-5-throttled-server-flaps.md)
- [A returning disk freed the last intact copy of a lost block](moves-1-returning-disk-frees-last-copy.md)
- [A returning source freed the last intact copies](merging-1-returning-source-frees-last-copies.md)
- [A short partition excluded every target for a minute](requests-5-partition-excludes-all-targets.md)
- [A short pause of a target discarded its copy](evacuation-3-target-pause-discards-copy.md)
- [A slow member blocked the drain of another](evacuation-12-slow-peer-blocks-drain.md)
- [A storm replaced its healthy targets without end](storm-2-targets-replaced-without-end.md)
- [A stripe group used fewer disks than it could](media-11-stripe-group-repeats-disks.md)
- [A volume was released although its owner had another connection](journal-29-early-release.md)
- [An extent on two dying disks never drained](evacuation-1-two-dying-members.md)
- [An extent with one offline and one failed disk is not repaired](evacuation-6-second-loss-beside-offline-server.md)
- [An unwritable member blocked a repair after a takeover](requests-3-unwritable-member-blocks-repair.md)
- [Copies that a dying disk could not rewrite were not repaired](tenants-2-lost-copies-on-flagged-disk.md)
- [One corrupt block cost its whole extent when the draining disks died](durability-2-blocked-move-loses-extent.md)
- [Repairs from a last, dying source never ended](storm-1-last-source.md)
- [Simulated outages lasted at most 5 s](journal-27-short-outages.md)
- [The outage of a source excluded a healthy target for 60 s](simulation-4319-source-outage-excludes-target.md)
- [The repair of last copies deadlocked](evacuation-11-shared-scan-deadlock.md)
- [Two hung copies stall an extent](journal-17-two-hung-copies.md)
- [Copies stood still for a minute after a pause](seed-1780011105-copies-idle-after-pause.md)

## Capacity

- [A client can fill the repair reserve](journal-9-repair-reserve.md)
- [A cutover to a full, restarted member left an acknowledged write with two copies](full-member-cutover.md)
- [A drain spread a refused write](history-3-drain-spreads-refused-write.md)
- [A full cluster moved whole extents into one rack](full-cluster-moves-extents-into-one-rack.md)
- [A full target made overwrites fail](evacuation-4-full-target-fails-overwrites.md)
- [A partial trim of a hole failed with ENOSPC](client-16-trim-of-hole-needs-space.md)
- [A reserved volume got ENOSPC in an approved outage](operator-6-reserved-volume-in-outage.md)
- [A rolled-back disk at 75% never caught up](engine-7-rolled-back-full-disk.md)
- [A trim of unsettled holes filled the index](client-4-unsettled-holes-fill-index.md)
- [A trim waited for a repair that never started](record-2-trim-waits-for-repair-that-never-starts.md)
- [Added disks did not replace restarted full ones](merging-4-added-disks-do-not-unblock.md)
- [An extent stayed blocked beside a healed disk with room](space-1-evicted-substitute-is-never-retried.md)
- [Another volume's trims made a reserved volume fail with ENOSPC](engine-6-trim-records-block-reserved-volume.md)
- [Each read of a refused block through another gateway took 2 s](space-3-reads-of-refused-blocks-wait.md)
- [`evac fsck` fails on a full cluster after refused writes](space-5-fsck-fails-after-refused-writes.md)
- [Overwrites fail or wait in a full cluster while a server is down](full-cluster-outage.md)
- [Overwrites got ENOSPC after a full disk had returned](requests-4-substitute-needs-space-twice.md)
- [Overwrites got ENOSPC while a cluster filled](traces-2-overwrites-in-a-filling-cluster.md)
- [Raising a version floor copied refused writes into the repair reserve](audit-2-floor-raiser-fills-reserve.md)
- [Reads of a blocked extent wait while one server is down](space-4-blocked-extent-is-unreadable-in-outage.md)
- [Reads spread refused writes into the reserve, and then hung](engine-11-reads-spread-refused-writes.md)
- [Rebalancing did not relieve a full member or an overcommitted disk](space-2-rebalancing-does-not-start.md)
- [Refused writes blocked verification and repair](engine-8-refused-writes-block-verification.md)
- [Trim gets enospc after refused write](record-3-trim-gets-enospc-after-refused-write.md)
- [Version floors fill the index of a small disk](replication-3-version-floors-fill-index.md)
- [Writes that got ENOSPC fill the repair reserve after a reconnection](requests-1-refused-writes-fill-reserve.md)

## Map recovery

- [A completion discarded a missed change of owner](lineage-2-missed-owner.md)
- [A confirmation awaited too few servers, or too many](final-2-3-servers-that-a-confirmation-awaits.md)
- [A confirmed restore was undone by a loss of the map](journal-13-unstored-restore.md)
- [A copy that was older than eight timelines stopped the cluster](rebuilds-3-old-copy-stops-cluster.md)
- [A disk id that two histories had issued made disks free one of them](rebuilds-5-reused-disk-id-frees-history.md)
- [A disk that was rolled back across two rebuilds made an intact volume return errors](restarts-2-rollback-across-two-rebuilds.md)
- [A fence outranks the record of a rolled-back map](fences-outrank-a-rolled-back-record.md)
- [A growth or reservation that only absent disks recorded stayed undone](rebuild-4-missed-growth-and-reservation.md)
- [A loss that was accepted after an incomplete rebuild had no event](procedures-7-accepted-loss-has-no-event.md)
- [A map loss undid a confirmed `volume unfence`](histories-1-unstored-unfence.md)
- [A map loss undid a fence, an accepted loss, a revocation or a drain](recovery-27-unstored-commands.md)
- [A merged command overruled a later score, and a merged score kept its drain](restores-1-2-missed-scores.md)
- [A missed fence or restore was dropped after a rollback of etcd](rebuild-3-missed-fence-after-rollback.md)
- [A missed rename undid a later deletion](recovery-missed-change-undoes-deletion.md)
- [A purge in a rolled-back map destroyed another volume with the same id](rebuilds-6-purge-of-reused-volume-id.md)
- [A rebuild discarded a confirmed drain](lineage-4-rebuild-discards-drain.md)
- [A rebuild merged outdated copies, and both histories of a rolled-back map](recovery-26-unrelated-copies.md)
- [A rebuild omitted a volume that only three absent servers held](procedures-5-rebuild-omits-whole-volume.md)
- [A rebuild refused some harmless outdated copies](ci-3-rebuild-refuses-outdated-copy.md)
- [A rebuild served a purged volume's overwritten blocks](lineage-1-purged-volume-is-served.md)
- [A rebuild served salvaged blocks without `accept-salvage`](procedures-3-rebuild-serves-salvaged-blocks.md)
- [A rebuild spread a write that a takeover had discarded](rebuild-6-rebuild-revives-discarded-write.md)
- [A rebuild trusted outdated servers](recovery-24-outdated-servers.md)
- [A rebuild undid a fence and a restore](recovery-18-undone-fence.md)
- [A rebuild undid a loss that was accepted with an intact map](merging-3-rebuild-undoes-accepted-loss.md)
- [A rebuild waited for reinstalled servers that were running](recovery-17-reinstalled-servers.md)
- [A rebuild without two servers undid a confirmed fence, rename or deletion](limits-2-rebuild-undoes-confirmed-change.md)
- [A reconciliation could not finish](recovery-11-reconcile-cannot-finish.md)
- [A repeated growth freed the extents of a missed one](rebuild-2-repeated-growth-frees-blocks.md)
- [A second rebuild discarded a fence that the first had missed](rebuilds-4-second-rebuild-discards-missed-fence.md)
- [A second restore of etcd freed live data](recovery-4-second-restore-frees-data.md)
- [A simulated recovery waited for a destroyed disk](recovery-seed-1000011-three-destroyed-disks.md)
- [A volume without a record was served in the wrong order](recovery-15-volume-without-record.md)
- [A wrong backup was written or restored](recovery-21-wrong-backups.md)
- [`accept-loss` listed nothing after all three disks were shown as failed](client-18-failed-disks-without-loss.md)
- [`accept-salvage` and `accept-loss` serve old or zero blocks](journal-19-accepted-loss-serves-old-blocks.md)
- [After a map recovery, readers took generations for clocks](procedures-1-generations-after-recovery.md)
- [An earlier accepted loss made returning disks free later writes](rebuilds-2-earlier-accepted-loss-frees-history.md)
- [An extent with two intact copies hung after the loss of its write set](procedures-2-lost-write-set.md)
- [An incomplete map allowed the removal of the only copies](recovery-14-removal-with-incomplete-map.md)
- [An interrupted completion dropped volumes](recovery-1-interrupted-completion.md)
- [An offline member undid the zeros that followed an accepted loss](operations-1-offline-survivor-undoes-zeros.md)
- [Any three servers confirmed the image of a stopped cluster](lineage-3-image-of-a-stopped-cluster.md)
- [`cluster up` stopped the processes that `map reconcile` needs](docs-3-cluster-up-prevents-reconcile.md)
- [Disks that were formatted without a map missed the next rebuild](restarts-4-interim-disks-miss-rebuild.md)
- [Extents stayed unconfirmed after every disk had returned](recovery-22-extents-stay-unconfirmed.md)
- [`map reconcile` never ended on an etcd image of format 1](operations-3-image-of-format-1-blocks-reconcile.md)
- [`map reconcile` returned before the cluster served](reconcile-returns-before-confirmation.md)
- [One blank disk hid a lost map](journal-34-blank-disk-hides-lost-map.md)
- [Outdated servers on a rolled-back map serve old blocks](journal-12-outdated-servers-serve-old-blocks.md)
- [Purged volumes returned](recovery-6-purged-volume-returns.md)
- [Rebuilds that alternated between two histories freed one of them](rebuilds-9-alternating-histories.md)
- [Records of a rolled-back map won the rebuild](recovery-13-rolled-back-records-win.md)
- [Refused writes blocked verification after a rebuild of the map](durability-7-refused-writes-after-reconciliation.md)
- [Returning disks freed a history that a rebuild had missed](recovery-28-missed-history-after-second-move.md)
- [Returning disks freed a missed history whose entry had no member changes](rebuilds-7-missed-history-without-member-changes.md)
- [Returning disks undid zeros after an accepted loss](rebuild-1-returning-disks-undo-zeros.md)
- [The completion of a rebuild undid a fence, or left a name with the wrong volume](exports-1-missed-change-after-rebuild.md)
- [The history checks exempted more than the promises do](journal-26-history-exemptions.md)
- [The interim cluster overwrote an intact map](control-6-interim-cluster-overwrites-map.md)
- [The merge of a repeated growth lost acknowledged writes](merging-2-repeated-growth-loses-writes.md)
- [Three outdated copies overruled a purge](runbook-4-outdated-copies-overrule-purge.md)
- [Two histories gave one id to different disks](recovery-25-disk-ids-of-another-history.md)
- [Two incomplete recoveries reused a volume id](control-2-reused-volume-id.md)
- [Two servers held a whole group of disk records](control-10-record-group-on-two-servers.md)
- [`volume accept-loss` failed because of an earlier loss](accept-loss-waits-for-earlier-losses.md)

## Upgrades

- [A cluster that release 0.1 had recovered could not finish the upgrade](operations-2-recovered-cluster-blocks-upgrade.md)
- [A map that was lost during the upgrade from 0.2 could not be rebuilt](rebuild-5-map-loss-during-upgrade.md)
- [A move dropped the unknown fields of an extent's entry](recovery-21-moves-drop-unknown-fields.md)
- [A program of 0.1 could not delete a volume during the upgrade](recovery-21-old-program-cannot-delete.md)
- [A rollback to a membership from before the upgrade revived a discarded write](history-11-rejoin-before-upgrade.md)
- [A rollback went unnoticed at format 1](recovery-2-rollback-in-format-1.md)
- [`status` failed before an upgrade while a controller of the earlier release was running](status-beside-an-old-leader.md)
- [The upgrade switched the format under an idle gateway](recovery-3-format-switch.md)

## Controllers and etcd

- [A clock step lets an abandoned shared write replace a later one](clocks-1-4-clock-steps.md)
- [A controller without etcd called a used disk safe to pull](control-1-answers-from-outdated-map.md)
- [A member could not rejoin after a peer had lacked descriptors](platform-11-failed-etcd-listener.md)
- [A page of the map's scan met a compaction](etcd-page-meets-compaction.md)
- [A silent etcd member disabled the listener monitor of another one](runbook-2-listener-monitor-loses-connection.md)
- [A storage server exited if it registered under the etcd alarm NOSPACE](recovery-21-server-exits-under-nospace.md)
- [After a member's move, a failed etcd listener was never restarted](runbook-2-moved-member-prevents-listener-restart.md)
- [etcd's launchers trusted an old `force-start`, and could not tell clusters apart](recovery-7-8-20-etcd-identity.md)
- [etcd's NOSPACE alarm outlasted its cause](journal-18-nospace-alarm-stays.md)
- [No check named a controller that one server never contacts](journal-33-uncontacted-controller.md)
- [One stale read of etcd stopped the cluster](platform-6-stale-etcd-read.md)
- [Three assumptions about etcd were wrong](etcd-checks-and-versions.md)
- [Waiting writes blocked another volume's reads, and an open ignored its timeout](hosts-8-controller-outage.md)

## Security

- [A client certificate listed the usage of a trashed namesake](hosts-usage-of-trashed-namesake.md)
- [A client could not write while no controller ran](tenants-1-offer-without-addresses.md)
- [A fenced client wrote by omitting its generation](access-11-write-without-generation.md)
- [A hung system disk stopped revocations](tenants-3-hung-system-disk-stops-revocations.md)
- [A key backup taken after `key rotate` lacked the new key](operator-5-key-backup.md)
- [A reader stopped all volumes' I/O with false revisions](access-6-request-slots.md)
- [A restarted gateway or server forgot a revocation](control-5-forgotten-revocation.md)
- [A restored controller obeyed a revoked operator](rebuilds-1-restored-controller-obeys-revoked-operator.md)
- [A revocation that a rebuild had missed never returned to the map](rebuilds-8-missed-revocation.md)
- [An emptied controller obeyed a revoked operator](access-16-emptied-controller.md)
- [`certificates renew --all` reinstated a revoked name](restarts-3-renewal-reinstates-revoked-name.md)
- [Commands sent their requests to a revoked controller](access-17-command-trusts-revoked-controller.md)
- [Commands were missing from the audit log](access-4-missing-audit-records.md)
- [`key rotate` succeeded without rotating, and damage to a key's description went unnoticed](control-7-8-key-rotation-and-damage.md)
- [One HTTP request aborted a controller](access-10-http-trailer.md)
- [One request took 1.4 GiB of a controller's memory](access-8-request-size.md)
- [One server's wrong clock failed new clients' writes](platform-10-rejected-handshake.md)
- [Restored or emptied etcd members accepted a revoked controller](runbook-5-restored-etcd-accepts-revoked-controller.md)
- [Revocations without an effect, or undone by a rotation](control-9-ineffective-revocations.md)
- [`revoke NAME` missed a certificate of release 0.1](access-15-unrecorded-certificate.md)
- [`revoke` omitted a cut-off gateway and controller](access-3-unconfirmed-processes.md)
- [Revoked certificates worked at an emptied or cut-off controller](access-2-revocations-follow-keys.md)
- [Storage servers believed the entries that clients offered](access-9-false-offers.md)
- [The audit log miscounted commands](tenants-4-audit-miscounts-commands.md)
- [The library sent blocks to a revoked storage server](journal-32-revoked-server.md)
- [Twenty write headers blocked a gateway's large requests](access-14-gateway-memory-share.md)

## Commands, status and logs

- [A clock step ended maintenance windows, or made them endless](platform-4-maintenance-clock.md)
- [A leader with packet loss reports missing copies](client-loss-leader-reports-missing-copies.md)
- [A low `used_bytes`, a false `Erased` and a missing event](operator-10-false-reports.md)
- [A refused first write was missing from the metrics](metrics-refused-first-write.md)
- [A stalled log reader stopped a gateway](platform-3-blocked-log.md)
- [An isolated leader reported that no copy was left](history-8-status-of-isolated-leader.md)
- [Commands aborted on an unwritable stderr](platform-9-unwritable-stderr.md)
- [`disk add` changed other files and servers, and settings were accepted for a lost map](control-9-command-targets.md)
- [`fence`, `delete` and `rename` succeeded while the writer continued](operator-9-13-eviction-without-effect.md)
- [`fsck` and `volume extents` omitted extents that cannot be read](operations-4-reports-omit-unreadable-extents.md)
- [`fsck` failed if a disk was removed meanwhile](runbook-6-fsck-reports-removed-disk.md)
- [`fsck` never ended while a disk was stalled](operator-7-fsck-stalled-disk.md)
- [`health score` read some afternoon times as morning](identity-4-time-spellings.md)
- [Health was `ok` with two copies on one server](operator-4-shared-server.md)
- [`maintenance start` overlooked etcd on a machine without working disks](operator-12-maintenance-hosts.md)
- ["Safe to pull" was outdated or incomplete](safe-to-pull-was-outdated-or-incomplete.md)
- [The advised `disk fail` gave up last copies without a warning](disk-fail-gives-up-last-copies.md)
- [`volume stats` failed without etcd](docs-1-statistics-fail-without-etcd.md)
- [A late heartbeat beside a failed disk made the status critical](late-heartbeat-beside-a-failed-disk.md)

## Tests

- [A test of injected corruption failed in 2 of 80 runs](ci-1-corruption-test.md)
- [`bench` passed a torn block of earlier runs](platform-9-bench-torn-block.md)
- [Tests repeated fsck until it was clean, and limits followed the results](journal-28-repeated-fsck-and-loosened-limits.md)
- [Tests that failed on a loaded machine](ci-4-tests-that-fail-under-load.md)
- [The TLS record layer had no fuzzer](journal-35-tls-record-fuzzer.md)
- [Untraced observations of releases 0.1 and 0.2](journal-22-untraced-observations.md)
