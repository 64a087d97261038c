# `status` failed before an upgrade while a controller of the earlier release was running

**Found by** an intermittent failure of `test_processes_of_the_previous_release_are_refused` on a loaded machine.

**Cause.** A controller that hears no server withholds its status if the leader does hear them, because it must then be the isolated one. Before
`upgrade finish` no server sends heartbeats, and a remaining old controller renews the leader's record. The test usually got its status before that controller was elected.

**Fix.** The status needs no heartbeats while the upgrade is pending. The test now waits for the old leader first.
