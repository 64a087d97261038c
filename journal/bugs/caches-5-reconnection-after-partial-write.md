# A reconnection is refused after a takeover from a partly stored write (caches-5, open)

- **Found by** an independent tester (a model) of the fix of hosts-1, which caused it.
- **Symptom.** A gateway dies during a write, and its host is fenced. The next host's qemu opens the volume and reconnects before its first write. Its writes get `EPERM` until it starts again, although it has read nothing.
- **Cause.** Only a writer settles a divergent block, so the host's record says that it can have made provisional reads.
- **Fix.** None was tried. The fix of hosts-1 stays, because that bug gave a wrong answer.
- **Test.** tests/simulation/gateway_restart_test.cc expects a failure for a reconnection before the first write, but not with this trigger.
