# A salvage was accepted beside an absent, intact member

**Found by** an independent tester, on real processes. Two members lose their journals while the third is offline. `disk accept-salvage` succeeded and
undid a trim. A snapshot taken then read the old data, and zeros once the third member had returned with its higher version.

**Cause.** The acceptance makes a disk a witness without fencing the members that did not respond. A snapshot of a settled volume needs no sweep, because
all members are assumed to agree.

**Fix.** The command is refused while a member of an unverified extent is offline. Its return loses nothing.

**Still open.** The same happens if the third disk is `failed` at the acceptance and is added again. Giving it a new join at the acceptance would discard
its copy, but a joining member counts as a witness that has lost nothing, so that needs a new rule in the model first. The test is an expected failure.
