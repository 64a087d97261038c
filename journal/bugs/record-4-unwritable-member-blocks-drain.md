# A drain did not finish beside a disk that failed every write

**Found by** an independent tester (a model) that checked a record of clients' requests.

**Symptom.** One disk failed all writes while another was drained. Their common extents stayed in transition, and `health` stayed ok.

**Cause.** A member that stays must commit the transition's entry before the cutover. It reported a failed commit as an incomplete
synchronization, so the move polled it forever.

**Fix.** Only a timeout means incomplete. The member returns the commit's `io_error`, upon which the move replaces it.

**Test.** `UnwritableMemberTest.DrainOfAnotherMemberFinishes`.

**Cost.** A member whose journal is unwritable only briefly during a move is replaced too, which copies its extent; not measured.
