# `DISC` cancelled the requests before it (nbd-2)

**Found by** an independent tester (a model) of NBD.

**How it showed.** libnbd submitted 4,000 small writes and called `nbd_shutdown`. After 1 s the
connection was reset, most writes were missing, and the volume kept its owner.

**Cause.** After a FIN, each write waits until the `DISC` has been read. The first 1,024 held all of the
connection's memory, so the reader never reached it, and a timeout ended the session.

**Fix.** Once the peer has shut down, all of its input is in the receive buffer. The reader then
queues the requests that get no memory, and starts them if a `DISC` follows. The wait no longer has a
timeout, which a pause of the gateway could have exceeded.

**Test.** `ConnectionOrderTest.DisconnectCompletesMoreRequestsThanFitInMemory`.

**Cost.** A closing connection can hold the contents of one receive buffer beyond its limit. A
connection without memory checks its socket every 5 ms.
