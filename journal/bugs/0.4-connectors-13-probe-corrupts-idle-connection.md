# A probe sent stray bytes on an idle connection (connectors-13)

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** A client's second connection received the first bytes of a reply without having a request, and its `nbd_shutdown` failed.

**Cause.** A session probes all its connections before it activates again, and a probe did not need an open request.

**Fix.** A connection without a request sends nothing, and proves nothing.

**Test.** `ConnectionOrderTest.ProbeSendsNothingOnAConnectionWithoutARequest`.

**Cost.** An idle sibling no longer saves the unanswered first write of a closed connection after its host has opened the volume elsewhere. The sibling's `FLUSH` reports that drop.
