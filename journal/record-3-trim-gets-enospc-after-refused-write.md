# Trim gets enospc after refused write (record-3, open)

- **Found by** an independent tester (a model) of the core.
- **Symptom.** False `ENOSPC`. For a trim of a block whose write a full cluster has refused.
- **Cause, by reading.** The trim takes the refused write as its base, or shares a batch with a later write.
- **Fix.** Not attempted.
- **Test.** `tests/known_bugs/scripts/trim_gets_enospc_after_refused_write.py` is expected to fail.
