# A revert released a user's hold (followup-8)

**Found by** an independent tester (a model), on real processes of release 0.4.

**Symptom.** A hold named `revert` on another snapshot was released, and that snapshot expired. A clone did the same with `clone-NEW_NAME`.

**Cause.** The commands' own holds had names that a user can choose.

**Fix.** Their names end in 32 random bits of the volume. Reserving the name would not have protected existing holds, and releasing only a hold that the same run has added would leak it after an interruption.

**Test.** `test_revert_and_clone_keep_the_holds_of_users`.

**Cost.** The hold of a command that was interrupted under 0.4 must be released by hand.
