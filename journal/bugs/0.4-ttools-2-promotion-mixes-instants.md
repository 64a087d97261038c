# A forced promotion combined snapshots of different instants (ttools-2)

**Found by** an independent tester (a model), on real processes.

**Symptom.** A volume left the source's group and returned, and the mirror was restarted after each change. The source was lost before the next pull. `mirror promote --force` exited 0, with an earlier snapshot in that volume than in the others.

**Cause.** Without a common snapshot, `mirror start` keeps each member's last snapshot if it was pulled for the same group. It did not compare the members.

**Fix.** It keeps only those of the latest instant. The returned member counts as new, so the promotion omits it, and says so. Clearing the member's role when it leaves was rejected, because a volume leaves a group in five places.

**Test.** `test_forced_promotion_omits_a_member_that_has_returned_to_the_group`.

**Cost.** None. The member keeps its earlier snapshot, which can be cloned.

## The group went back instead

Another tester (a model) kept the snapshot from before the volume left. `mirror start` took it as the common one, so the secondary rewrote the other members to it, and a forced promotion lost their later snapshots.
A set now counts as common only if no member has a later last snapshot that the source has and has not superseded. The mirror is then `failing` until the group's next snapshot. The same test covers that with `has_common_snapshot`.

## The member returned on the secondary

That tester also deleted the volume on both sites, and restored it on the secondary, which needs no `mirror start`. The promotion mixed instants again.
The comparison now also runs in the demotion that begins a forced promotion. It covers only members that have been secondaries, because the snapshot of each keeps all its contents.
The test is `test_forced_promotion_omits_a_member_that_is_restored_on_the_secondary`.

A first version compared any last snapshots, and a tester of the fixes (a model) lost a member with it: volumes that the source demotes one by one have final snapshots of their own.
A second one counted only snapshots of the group, and mixed instants again when the only remaining member had a snapshot of its own.
All last snapshots now count, except those that one pull has delivered under one name, and final ones. The test is `test_forced_promotion_keeps_members_that_the_source_has_demoted_one_by_one`.
