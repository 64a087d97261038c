# A forked child still deadlocked beside the first open, or a close

- **Found by** an independent tester (a model) of the fixes to the library.
- **Symptom.** A child hung in its new client if another thread was opening the process's first client, or closing
  one.
- **Cause.** The first fix missed the initialization locks of the memory arena and the worker pool, and the lock
  that OpenSSL takes when a thread ends.
- **Fix.** The library creates both when it is loaded, and releases a thread's OpenSSL state in a `ForkGuard` scope.
- **Test.** `test_child_that_is_forked_beside_another_thread_opens_a_client`, which repeats a race. Without the fix, only its
  case `open` was seen to fail.
