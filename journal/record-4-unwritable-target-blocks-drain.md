# Unwritable target blocks drain (record-4, open)

- **Found by** an independent tester (a model) of the core.
- **Symptom.** Hang. A drain does not finish extents that it shares with a disk that fails all writes.
- **Cause, by reading.** Not confirmed.
- **Fix.** An attempt is unfinished.
- **Test.** `tests/known_bugs/scripts/unwritable_target_blocks_drain.py` is expected to fail.
