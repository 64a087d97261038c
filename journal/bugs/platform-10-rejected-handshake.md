# One server's wrong clock failed new clients' writes

- **Found by** an independent tester (a model) of the host and etcd.
- **Symptom.** A server whose clock was before the certificates' start refused handshakes, and most writes of a new
  client got EPERM. An expired server certificate had the same effect.
- **Cause.** The retrier took any replica's `permission_denied` as final.
- **Fix.** A round reports a rejected handshake as `unavailable`, so the replica is replaced as after a partition.
  It stays final if every member of the extent rejects it, which shows that the client's certificate is at fault.
- **Left.** No health check compares the clocks. The server logs each refusal.
- **Test.** `tests/integration/test_rejected_handshake.py`.
