# A test of injected corruption failed in 2 of 80 runs

- **Found by** a run of CI in a fresh clone.
- **Symptom.** `test_corrupt_rate_damages_stored_data` found all 16 blocks intact on a disk that corrupts every write.
- **Cause.** The test was wrong. The simulated disk damages one byte of each device write, and a 1 MiB request has
  become one device write. A 17th of its bytes are slot headers, which the test does not compare.
- **Fix.** The test writes the blocks one at a time, and its assertions are unchanged. All 16 damaged bytes fall into
  headers with a probability of 17^-16 (computed).
