# Flush waits for closed reader (closes-5, open)

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** Hang. `FLUSH` waits for a read that another connection of its client sent before `DISC`.
- **Cause, by reading.** It waits for all requests of a closed connection, not only for its writes.
- **Fix.** Not attempted.
- **Test.** `tests/known_bugs/scripts/flush_waits_for_closed_reader.py` is expected to fail.
