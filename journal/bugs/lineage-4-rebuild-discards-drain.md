# A rebuild discarded a confirmed drain

**Found by** an independent tester (a model) of map recovery.

**Symptom.** `disk drain` succeeded with three of five servers down. The map was lost, and rebuilt without the other two. After their return
and another `map reconcile`, the disk was `active`. Simulation showed the same for undrains, pushed scores, removals and settings.

**Cause.** `confirm_stored_disks` waits for fewer servers than a rebuild can miss. The returning disks then replaced their copies with the rebuilt records.

**Fix.** Each of these values has the revision of its command. A disk keeps a copy with a higher one than the map's and reports it, and
completions and rebuilds take the value with the highest. A missed removal becomes a drain and a note, because the disk can have received data.

**Rejected on paper.** A longer wait would fail `disk fail` in the outages that need it. Applying a missed `disk fail` could give up a disk
that has returned and taken writes since, so that disk stays `offline` until the operator repeats the command.

**Tests.** Four of the five of `MissedCommandTest` fail without the fix; the other checks that later commands win. The tester's script passes on real processes.

**Cost.** Two tagged fields in a disk's record and one in the settings, which are set only in format 3.
