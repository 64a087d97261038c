# After a member's move, a failed etcd listener was never restarted

**Found by** an independent tester (a model) of the runbook.

**Symptom.** One member got new addresses, and a listener of another one failed later. Its monitor waited for ever for both other
members to answer.

**Cause.** It probed the addresses that the launcher had read at its start.

**Fix.** It reads `members` from the configuration file again, and uses the former list only if that fails.

**Rejected.** etcd's own member list lacks a new member that waits for the failed listener. It would also end a member whose file
is outdated, and whose launcher then refuses to start.

**Test.** `test_failed_listener_is_restarted_after_a_peer_has_moved` fails without the fix.

**Cost.** None.
