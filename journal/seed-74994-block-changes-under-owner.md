# A block changed after its owner had read it (open)

- **Found by** the cluster simulation: seed 74994 on commit d84918a. It was not reproduced on real processes.
- **Symptom.** While the map store is unreachable, a server loses power. The block is then rewritten with other contents than
  the owner has read repeatedly, and its next read returns them.
- **Cause.** Not traced. The log suggests that a read settles an unacknowledged write.
- **Fix.** None was tried.
- **Test.** `simulation_seeds_changed_block` expects the failure.
