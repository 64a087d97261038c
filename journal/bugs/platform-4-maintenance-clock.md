# A clock step ended maintenance windows, or made them endless

- **Found by** an independent tester (a model) of the host and etcd.
- **Symptom.** With the leader's clock two hours ahead, a window expired at once and a second rack was called safe
  to stop. With it behind, a server that never returned was not repaired.
- **Cause.** A window stored a wall time, which the leader compared with its own.
- **Fix.** A window stores the time that is left. The leader counts it down with its monotonic clock and commits it
  every 10 s. A window of 0.2 is converted by the wall clock when a leader first sees it.
- **Cost.** A change of the leader extends a window by up to 10 s.
- **Test.** `MaintenanceClockTest` in `tests/simulation/maintenance_test.cc`.
