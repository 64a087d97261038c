# Dropped first write passes flush (closes-1, open)

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** Loss. After a gateway restart, a first write just before `DISC` can be dropped, unacknowledged, and a later `FLUSH` succeeds.
- **Cause, by reading.** The failed probe of the peer in `acquire_writer` does not set `dropped_write_error_`.
- **Fix.** Not attempted.
- **Test.** `tests/known_bugs/scripts/dropped_first_write_passes_flush.py` is expected to fail.
