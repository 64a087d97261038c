# Commands aborted on an unwritable stderr

- **Found by** an independent tester (a model) of the host and etcd.
- **Symptom.** With stderr on a closed pipe or a full disk, a command ended with SIGABRT, and `bench` left its
  volume owned.
- **Cause.** `fmt::print` throws on a failed write.
- **Fix.** Diagnostics go through one function that ignores the failure.
- **Left.** The other half of that find: `bench` misses a block that is torn between two earlier runs. Its sectors
  do not record the size of their write, so smaller writes of those runs look the same.
- **Test.** `test_unwritable_stderr_keeps_the_exit_status`.
