# A restart beside a dead server stops their extents

**Found by** an independent tester (a model) of the fix of [journal-16](journal-16-read-value-disappears.md).

**Symptom.** One server died and a second restarted. Their common extents served nothing and were not repaired until
`disk fail`.

**Cause.** The restarted disk may have been rolled back, and only the dead one can show that no read value is missing.
The former timeout of 10 s gave a wrong answer in that case.

**Fix.** **Still open.** The wait stays, because the wrong answer is worse. The controllers could record each disk's
journal position after a peer's failure, which would prove that a later restart lost nothing.

**Test.** `second_restart_stops_extents.py` is expected to fail.

**Cost.** None.
