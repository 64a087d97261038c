# A read overtook a write that its gateway had not parsed (exports-3)

- **Found by** an independent tester (a model) of the exports.
- **Symptom.** A connection sent a write and `DISC`, and closed. A sibling then read the old contents, and later the new ones.
- **Cause.** The read waited only for the writes that the gateway had taken from the closed connection's socket.
- **Fix.** A read or block status first waits until the input of every closed sibling has been parsed.
- **Test.** `ConnectionOrderTest.ReadWaitsForTheUnparsedWriteOfAClosedConnection`.
- **Cost.** One `poll` for each read and sibling connection.
