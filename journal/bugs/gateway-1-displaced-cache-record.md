# A reconnection whose record had been displaced counted as a first open (gateway-1)

- **Found by** the author (a model) of the [fix of closes-4](closes-4-reconnect-forgets-changed-read.md), as its limit.
- **Symptom.** After a reconnection, qemu wrote although a delayed write had changed its read, if eight later runs were open or had ended uncleanly.
- **Cause.** The ninth record erased the oldest one without a trace, and a random id does not show whether it is new.
- **Fix.** The volume counts the records that it has had, and stores up to which count they can have been displaced. An id contains the count at its
  creation. A missing record of an older id is replaced by one that counts every open as a reconnection, and every writer since the host's generation limit
  as uncompared. That would include the host's own former writer, so the latest writer's record is never displaced.
- **Rejected.** A marker without ordered ids, such as the highest displaced limit, also refuses new runs, because limits are equal between two takeovers.
- **Tests.** `GatewayRestartTest.ReconnectionIsRefusedAfterItsRecordWasDisplaced`. `DisplacementsRefuseNoHostThatIsTheOnlyWriter` guards against false refusals.
- **Cost.** A tagged field of the volume record. An id has 32 random bits instead of 64. A name that is first used only after eight later runs
  counts as a reconnection, and is refused if a writer has ended uncleanly since it was printed.
