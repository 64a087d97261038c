# A storage server exited if it registered under the etcd alarm NOSPACE

**Found by** an independent tester (a model) of recovery and upgrades.

**How it showed.** The server ended with a fatal error instead of waiting.

**Cause.** It took `no_space` for a lasting refusal.

**Fix.** It repeats the request every 2 s.

**Test.** `test_server_waits_for_the_end_of_the_nospace_alarm` in tests/integration/test_full_storage.py,
which fails without the fix.

**Cost and limits.** None known.
