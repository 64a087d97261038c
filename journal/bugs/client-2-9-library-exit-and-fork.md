# With TLS, the library crashed its process at exit and deadlocked a forked child (client-2, client-9)

- **Found by** an independent tester (a model) of the client library.
- **Symptom.** A program with a volume in a static object aborted at exit, and its submitted writes were not made. A
  child that was forked during a handshake hung in its own new client.
- **Cause.** OpenSSL registered its cleanup with `atexit` at the first handshake, so it ran before the destructors
  of older static objects and under the library's thread. At a fork, that thread could hold one of OpenSSL's
  process-wide locks.
- **Fix.** The library initializes OpenSSL without that cleanup when it is loaded. Each use of OpenSSL that can take
  a lock, the logger and the resolver's cache are in a `ForkGuard` scope, which `fork` waits for. If the application
  has registered the cleanup earlier, it waits for the same scopes, the library's threads stop at their next one,
  and calls return an error. Three static variables are now never destroyed and need no initialization lock.
- **Rejected.** A lock around each round of the event loop: a callback that waits for the forking thread, as for
  Python's global lock, would deadlock it.
- **Cost.** One shared lock for each handshake step, log line, and record that OpenSSL encrypts; not measured. A
  `fork` waits for a log write that is blocked.
- **Tests.** `tests/integration/test_library_tls_process.py`.
