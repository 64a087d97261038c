# An unwritable member blocked a repair after a takeover (open with a failed commit)

**Found by** an independent tester (a model) of clients' requests. It is the rest of [record-4](record-4-unwritable-member-blocks-drain.md).

**Symptom.** One member was lost, the second failed all writes, and only the third had a fenced write. The extent was never repaired, reads
of that block hung, and `status` blamed the targets as `server_unreachable`.

**Cause.** The second member's synchronization had to store a ballot, and reported its write error as `unavailable`. A move replaces a
member only after `io_error` or `no_space`.

**Fix.** A replica that cannot store its own ballot returns the `io_error`.

**Test.** `UnwritableMemberTest.RepairFinishesAlthoughTheMemberCannotStoreItsBallot` fails without the fix. The tester's script passes with a write.

**Cost.** A member whose ballot fails during a move is replaced, which copies its extent (not measured).

**Still open** if the second member has [queued a fenced write](requests-2-failed-commit-takes-effect-later.md) that it cannot commit. It can
then promise nothing, so no ballot has a majority. Stopping its server and `evac disk fail` ended the wait, on real processes.
`tests/known_bugs/scripts/unwritable_member_blocks_repair.py` is expected to fail. Rejected on paper:

| Option | Flaw |
|---|---|
| Promise with the durable version | The queued one can take effect after it was discarded |
| Promise with the queued version | It counts as agreed with one durable copy |
| Withdraw the queued record | A device write that reports an error can have stored it |
| Fail a disk whose commits keep failing | Its readable blocks can be last copies |
| Report the queued version as a lower limit for the ballot's contents, but not as a copy | A new kind of answer in the ballot rules and the Spin model, and it helps only if the third member has that write |
