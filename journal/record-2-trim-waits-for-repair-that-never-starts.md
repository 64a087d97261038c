# Trim waits for repair that never starts (record-2, open)

- **Found by** an independent tester (a model) of the core.
- **Symptom.** Stall. After a takeover, a large trim through a gateway that is cut off from one server waits 30 s for every 16 extents.
- **Cause, by reading.** It awaits a repair, but the controllers still reach that server.
- **Fix.** Ending the wait when the map records the member as online gave `ENOSPC` after 8.8 s instead, because the holes filled the index. That change was dropped.
- **Test.** `tests/known_bugs/scripts/trim_waits_for_repair_that_never_starts.py` is expected to fail.
