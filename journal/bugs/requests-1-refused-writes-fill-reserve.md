# Writes that got ENOSPC fill the repair reserve after a reconnection (open)

**Found by** an independent tester (a model) of clients' requests.

**Symptom.** One full member refused 64 writes, which the other two stored. After the client had reconnected and written once, that
disk went from 87.5% to 90.4%, which is its whole reserve.

**Cause.** The new writer's sweep settles every block on which the members differ, and that gives each member a copy, with the space of a repair.

**Not fixed.** Reads return these blocks, so the full member lacks the third copy of visible data. Options:

| Option | Flaw |
|---|---|
| Give that copy only the clients' space (on paper) | The members never agree, so the volume stays unsettled and the sweep repeats for as long as the disk is full. The same rule for synchronizations [failed `fsck`](engine-8-refused-writes-block-verification.md), and was undone. |
| Discard the write (on paper) | A read can have returned it |

**Test.** `tests/known_bugs/scripts/refused_writes_fill_reserve.py` is expected to fail.
