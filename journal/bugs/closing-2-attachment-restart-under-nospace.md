# An attachment cannot restart under NOSPACE on an unsettled volume (closing-2, open)

- **Found by** an independent tester (a model) of the fix of hosts-1, which caused it.
- **Symptom.** After a takeover beside a dead server, etcd raises `NOSPACE`, and the attachment's process is killed. Even reads hang until the alarm is disarmed.
- **Cause.** The new process can make provisional reads, so its open must be recorded, which needs a commit.
- **Fix.** None was tried. The fix of hosts-1 stays, because that bug gave a wrong answer.
- **Test.** tests/simulation/gateway_restart_test.cc expects the refusal of a first open, but has no test with this trigger.
