# A map loss undid a confirmed `volume unfence`

**Found by** an independent tester (a model) of the recovery fixes.

**Symptom.** With all storage servers stopped, the command exited with 0, and the rebuild fenced the owner again.

**Cause.** It lacked the [wait for a disk](journal-13-unstored-restore.md).

**Fix.** It waits like the other commands.

**Test.** `test_confirmed_unfence_survives_map_loss_while_servers_are_stopped`.

**Cost.** One journal commit in the command's latency.
