# A restarted member reverts its copy of an acknowledged write (open)

- **Found by** the cluster simulation: seed 32713 on commit d84918a. It was not reproduced on real processes.
- **Symptom.** After a power loss, an unverified member on a slow disk acknowledges a write. The volume's generation then rises, and the member
  reverts the block. Two copies remain. By reading, its next synchronization restores the third.
- **Cause,** from the log and by reading. `revert_corrupt_blocks` combines the present generation with version tables that the peers can have sent before they stored the write.
- **Fix.** None was tried. The tables must show that their members knew the fence; otherwise the synchronization must repeat, because
  skipping the reversion could spread a discarded write. `revert_disproved_blocks` needs the same review.
- **Test.** `simulation_seeds_reverted_copy` expects the failure.

Seed 26921 of the same run is untraced: an emptied disk without extents does not recover within 60 s.
