# A rebuild discards a confirmed drain (open)

**Found by** an independent tester (a model) of map recovery.

**Symptom.** `disk drain` succeeded with three of five servers down. The map was lost, and rebuilt without the other two. After their return
and another `map reconcile`, the disk was `active`. By reading, the other `disk` commands are affected too.

**Cause.** `confirm_stored_disks` waits for fewer servers than a rebuild can miss, and a completion merges no record of a known disk.

**Not fixed,** and no fix was tried. A longer wait would fail `disk fail` in the outages that need it, so the completion should merge the record.

**Test.** `plain_rebuild_discards_confirmed_drain.py` is expected to fail.
