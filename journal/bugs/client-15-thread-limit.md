# The library aborted its process at the limit of threads

- **Found by** an independent tester (a model) of the client library.
- **Symptom.** A client with host names in its configuration ended with SIGABRT.
- **Cause.** Each lookup starts a thread, and nothing caught the failure.
- **Fix.** A blocking call waits until its thread can start. The connection's timeout ends that wait, and a cached
  address is still used.
- **Test.** `test_host_name_lookup_fails_at_the_thread_limit`.
