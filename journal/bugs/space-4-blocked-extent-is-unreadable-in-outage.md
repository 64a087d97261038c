# Reads of a blocked extent wait while one server is down (space-4, open)

**Found by** a developer (a model), by reading, and shown in simulation only.

**Symptom.** A full member cannot store the blocks that it has missed, and [no other disk can take the extent](requests-4-substitute-needs-space-twice.md).
If another member's server then stops, reads of those acknowledged blocks wait until it returns. Nothing is lost: the third member and the
substitute hold them.

**Cause.** A read returns a version only once two of `current` hold it. The substitute is not in `current`, and the write-back to the full member fails.

**Not fixed.** Options, on paper:

| Option | Flaw |
|---|---|
| Count the substitute as a holder | The version can be unacknowledged, and a later read of the other two members would then return the older one |
| Store the version without data on the full member | A lost block is charged like a data block; a record without a charge needs a new state in the engine, the read and the synchronization |
| Keep space for the return of a member | That of [the outage itself](full-cluster-outage.md) |

**Test.** `EvictedSubstituteTest.MissedBlocksAreReadableWhileAnotherMemberIsDown` expects the failure.
