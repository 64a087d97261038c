# A closed connection's delayed write still changed a block that had been read

**Found by** an independent tester (a model) of the takeover fixes.

**Symptom.** It went unnoticed if a sibling connection then closed cleanly, or if the owner reconnected to the same
gateway.

**Cause.** The clean close released the writer as finished. On one gateway, reads do not wait for a closed connection's
queued writes, and its writer is shared without a comparison.

**Fix.** A writer that has had an unclean close is released as unfinished. **Still open, not attempted:** the same
gateway (`same_gateway_read_changes.py`), and holes in block status (`delayed_write_fills_reported_hole.py`).

**Test.** `GatewayChangeTest.CleanCloseOfASiblingExcusesNoDelayedWrite`.

**Cost.** Such a release leaves the volume unsettled, so the next owner compares its digests.
