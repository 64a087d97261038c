# A child that was forked during a thread's start aborted (ci-5)

- **Found by** `test_child_that_is_forked_during_handshakes_opens_a_client` on an overloaded machine.
- **Symptom.** The child's `evac_open_client` ended with "double free or corruption". A stress program that loads the library with
  `dlopen`, and opens and closes clients in six threads, lost 24 of 24,676 children.
- **Cause.** The abort is in `pthread_create`. glibc 2.36 frees the thread-local storage of a reused stack before it clears the
  pointers. A child that is forked in between reuses that stack, and frees them again.
- **Fix.** The library starts its threads in a `ForkGuard` scope. The application's own thread starts needed [another fix](0.4-J38-hung-flush-prevents-restart.md#j36-a-fork-while-the-application-starts-a-thread).
- **Tests.** Both of `ThreadStartTest` fail without the fix. With it, the stress program lost 0 of 26,923. The worker pool's guard has no test.
