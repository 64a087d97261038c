# Commands were missing from the audit log

**Found by:** An independent tester (a model) of access control and input limits. (access-4, access-5, access-16.)

**Symptom.** No record remained of a command whose controller crashed after the commit, of a command repeated
within 10 s after another operator had undone it, or of `map restore`.

**Cause.** The record was appended after the handler. Equal consecutive requests of a client counted as
retries. The queue of records ended with the controller's state, which a restore replaces.

**Fix.** The record is logged and committed with `outcome unknown` before the handler runs, and replaced
afterwards. A success after another successful command is no retry. The queue outlives the state.

**Tests.** `tests/integration/test_audit_completeness.py`.

**Cost.** One more etcd commit for each command, and a failed command now waits for its record. If two
controllers both execute one hedged command with another operator's command between them, it appears twice.
While the map cannot change, records are only in memory and in the process log. A storage server still reports
its commands after they end.

[An invocation id now identifies retries](tenants-4-audit-miscounts-commands.md).
