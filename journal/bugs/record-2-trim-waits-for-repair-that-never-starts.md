# A trim waited for a repair that never started (record-2)

- **Found by** an independent tester (a model) of the core.
- **Symptom.** Stall. After a takeover, a large trim through a gateway that was cut off from one server waited 30 s for every 16 extents.
- **Cause.** The [fix of client-4](client-4-unsettled-holes-fill-index.md) awaits a repair, but the controllers still reached that server.
- **Failed attempt.** Ending the wait when the map records the member as online gave `ENOSPC` after 8.8 s instead, because the holes
  filled the index.
- **Fix.** The waiting trim asks to replace a member that it has long been unable to reach, as a write does.
- **Test.** `UnsettledTrimTest.TrimOfHolesReplacesAServerThatOnlyItsGatewayMisses` fails without the fix. On real processes, the trim of
  2 GiB took 5.3 s (measured once, on a loaded machine).
- **Cost.** Those extents leave the server, as they would at a write.
