# A forked child deadlocked on the time zone lock (ci-2)

- **Found by** `test_child_that_is_forked_beside_another_thread_opens_a_client` on an overloaded machine.
- **Symptom.** With TLS, a child that was forked during another thread's handshake never opened its client. It took about
  900 runs to repeat.
- **Cause.** The summary of the peer's certificate called `timegm` outside a `ForkGuard`, and the child inherited glibc's
  `tzset_lock` locked.
- **Fix.** The summary holds a guard.
- **Test.** `TlsTest.ForkWaitsForTheTimeZoneLockOfACertificateSummary` fails without the fix.
- **Cost.** One shared lock for each handshake; not measured.
