# A reconnect forgot a changed read (closes-4)

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** qemu read a block, a delayed write changed it, and the gateway restarted. After qemu's automatic reconnect, its write succeeded.
- **Cause.** The read log ends with its connection, but the host's cache does not.
- **Fix.** The first open with a generation limit adds a `HostCache` to the volume record, in the commit that allocates its generation. A later open
  with that limit has lost the log, and may write only if no unfinished writer of another connection overlaps the host's reads. A write advances the
  record, because the host sends its own unanswered writes again, and a clean close removes it.
- **Rejected.** A durable log would need a flush before each first read, and would not follow a moved address. Fencing every writer without a report at
  the open would let a backup end a live writer whose gateway is cut off from one controller.
- **Test.** `GatewayRestartTest.ReconnectionIsRefusedIfItsFormerReadsCanHaveChanged`. Three more there guard against false refusals.
- **Cost.** A tagged field and a method of format 3, and up to two more commits for each run of qemu or attachment. The refusal does not know whether a block
  has changed. It needs a former writer that ended uncleanly, and a reconnection before the host's first write, such as two restarts of its gateway around a restart of qemu. A former writer of the same gateway
  process is exempt. The false refusal is an expected failure of `FormerWriterOfTheSameGatewayRefusesNoReconnection`.
- **Limits.** A volume keeps eight records, and provisional reads are not covered. See also [connectors-2](connectors-2-equal-limits-share-record.md)
  and [connectors-7](connectors-7-open-without-controllers-adds-no-record.md).
