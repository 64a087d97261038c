# A client that was opened after OpenSSL's cleanup hung (clocks-5)

- **Found by** an independent tester (a model) of the library.
- **Symptom.** An exit handler joined a thread that opened a client, and the process never ended.
- **Cause.** Only requests checked for the cleanup, after which every `ForkGuard` scope blocks.
- **Fix.** The open fails with `EVAC_UNAVAILABLE`. A call that is in progress during the cleanup can still block.
- **Test.** `test_requests_fail_after_the_cleanup_of_openssl`. `test_request_in_progress_ends_after_the_cleanup_of_openssl` is an expected failure: its read is still blocked 3 s after the servers have resumed.
- **A failed attempt.** A blocking call looked for the cleanup every 100 ms, and then returned `EVAC_UNAVAILABLE`. That test passed. But without TLS, the library's thread goes on, and it filled the read's buffer after the call had returned.
  The call would have to cancel its request on a thread that can be blocked for good. The code was not kept.
