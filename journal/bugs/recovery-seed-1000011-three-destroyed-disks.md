# A simulated recovery waited for a destroyed disk

**Found by** `RandomRecoveryTest`, in seed 1000011, after the fix of [cancelled moves](moves-2-cancellation-frees-last-copy.md)
had changed its timing.

**Symptom.** `map reconcile` waited without end for a disk that had been replaced.

**Cause.** The test was wrong. Earlier rounds had destroyed disks of two other servers, which incomplete rebuilds had missed and
nobody had removed. Disks of three servers can hold a whole volume, so the command rightly asks for `--allow-incomplete`.

**Fix.** If the test has destroyed such disks in three servers and the command refuses, the test follows the documented procedure: it
passes `--allow-incomplete` and removes the failed disks. All checks of the blocks, the records and the health still apply.
No seed or limit has changed.
