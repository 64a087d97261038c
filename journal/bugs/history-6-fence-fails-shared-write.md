# A write fence failed writes to a shared volume (history-6, client-10)

- **Found by** independent testers (models) of recorded histories and of the client.
- **Symptom.** After an outage of 75 s, or with a slow clock, a write got `EIO` while another client trimmed its extent.
- **Cause.** A write at or below the fence always failed, because it could have been read and overwritten already.
- **Fix.** The writer asks all members. If they hold the write or a later one, it has succeeded. If all have a lower
  version, nobody has read it and no replica can still store it, so it is repeated with a new version.
- **Slow clocks.** A controller compares a fence's version with its own clock, so a slow client's writes looked older than 30 s. Reports
  now return the controllers' times, and a version is at least the highest of them. The test is
  `FloorTest.SlowClockDoesNotLetAFloorOvertakeASharedWrite`, and the cost one tagged field. The first version let a delayed
  response lower the estimate, and with it a later writer's versions; `ClusterClockTest` covers that.
- **Open.** A hole below the floor has lost its history: the write may have been read and then trimmed. That write
  still fails, as does one whose members do not all answer or agree within 5 s.
- **Test.** `FloorTest.RepeatsOvertakenSharedWriteUnlessItsBlockIsAHole`, and `shared_write_fails_after_outage.py --overwrite`. On holes,
  that script is expected to fail.
- **Cost.** One query for each block of such a write, and up to 5 s before it fails. No format changes.
