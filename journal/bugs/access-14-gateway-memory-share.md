# Twenty write headers blocked a gateway's large requests

**Found by:** An independent tester (a model) of access control and input limits.

**Symptom.** Twenty connections each sent the header of a 32 MiB write and no payload. Another volume's 16 MiB
read never completed.

**Cause.** A write takes its memory before its payload arrives, and one certificate could take all 512 MiB.

**Fix.** The connections of one client or reader name take at most 128 MiB of it. That also covers a client
that does not read its replies. A payload deadline was rejected, because it would disconnect a paused virtual
machine.

**Test.** `test_incomplete_writes_leave_memory_for_another_client`.

**Cost.** One name has at most 128 MiB, plus 4 MiB for each connection, in progress on a gateway. Four names
together, or any client without TLS, can still take all.
