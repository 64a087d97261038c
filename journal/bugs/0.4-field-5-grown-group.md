# A group with a new member could not be promoted (field-5)

**Found by** an independent tester (a model), on real processes of release 0.4.

**Symptom.** After the restart that the mirror's error advised, `promote --force` refused the group until the next pull had ended. The restart itself needed `group delete`, which removes the policies.

**Cause.** Without a snapshot of all present members, `mirror start` cleared each volume's last snapshot.

**Fix.** It keeps that snapshot, and changes the members of a demoted group. A forced promotion omits a member without one, and says so. Each volume has its own base, so only the new member is copied in full.

**Test.** `test_group_with_a_new_member_can_be_promoted`.

**Cost.** The kept snapshot cannot be deleted until the next pull ends.
