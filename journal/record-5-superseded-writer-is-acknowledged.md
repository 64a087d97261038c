# Superseded writer is acknowledged (record-5, open)

- **Found by** an independent tester (a model) of the core.
- **Symptom.** Wrong answer. An owner's earlier connection can still write after a later one has, to an extent whose three servers are cut off with its gateway.
- **Cause, by reading.** The controller grants the new generation after a bounded wait for the servers.
- **Fix.** Not attempted.
- **Test.** `tests/known_bugs/scripts/superseded_writer_is_acknowledged.py` is expected to fail.
