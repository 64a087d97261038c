# FLUSH waited for a closed connection's read (closes-5)

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** `FLUSH` hung behind a read of an unavailable extent, which another connection of its client had sent before `DISC`.
- **Cause.** It waited for all requests of a closed connection. So did a read that overlapped one of its writes.
- **Fix.** Both wait only until the closed connection's last write has a reply.
- **Test.** `ConnectionOrderTest.FlushWaitsForNoReadOfAClosedConnection`.
- **Cost.** None.
