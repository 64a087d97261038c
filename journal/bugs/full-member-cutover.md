# A cutover to a full, restarted member left an acknowledged write with two copies

- **Found by** the simulation, in 2 of 1,000 seeds.
- **Symptom.** A write was saved with a substitute for a full disk. The move then returned to that disk, and its
  cutover freed one of the three copies.
- **Cause.** The fix of the refusal record let an unverified member omit blocks that do not fit, if the cutover adds
  as many members as it frees copies. The added member was the substitute, which held the write already.
- **Fix.** Such a member omits nothing while a copy set lacks it.
- **Cost.** That move fails for lack of space, and the controller chooses another disk.
- **Test.** `tests/simulation/full_member_cutover_test.cc`.
