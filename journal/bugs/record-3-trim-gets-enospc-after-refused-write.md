# Trim gets enospc after refused write (record-3, open)

- **Found by** an independent tester (a model) of the core.
- **Symptom.** False `ENOSPC`. For a trim of a block whose write a full cluster has refused.
- **Cause, by reading.** The trim takes the refused write as its base, or shares a batch with a later write.
- **Fix.** Not attempted. A whole-block trim that a later write joins could be saved first, with a result of its own,
  but the order of reads after a closed connection's writes assumes at most two batches for a block. A partial trim
  must keep the rest of a refused write that reads can have returned, so it needs a third copy. Taking that from the repair reserve would
  let refused writes fill the reserve.
- **Test.** `tests/known_bugs/scripts/trim_gets_enospc_after_refused_write.py` is expected to fail.
