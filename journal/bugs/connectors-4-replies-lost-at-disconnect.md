# With TLS, `DISC` lost the end of the last reply (connectors-4)

**Found by** an independent tester (a model) of the connectors.

**How it showed.** libnbd submitted 16 reads of 1 MiB and called `nbd_shutdown`. The last read failed
in 12 of 50 trials at 1 Gbit/s.

**Cause.** The gateway closed the socket with the client's closure alert unread. Linux then sends a
reset and drops the unsent output.

**Fix.** After the last reply, the gateway shuts its sending direction down and reads to the end of the input.

**Test.** `test_input_after_disconnect_request_discards_no_reply`.

**Cost.** The socket of a client that does not close stays open for 30 s.
