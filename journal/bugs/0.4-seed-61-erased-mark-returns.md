# A power loss restored the mark of a confirmed disk

- **Found by** the random simulation, in seed 61 of the first version with incarnations.
- **Symptom.** Two disks changed servers, and `health` became `ok` while one of them hung. Two other disks then changed servers, and all lost power. The extent never recovered.
- **Cause.** The disk stopped reporting its mark when it erased the record, not when that was durable. By the log's timing the mark returned, which left one copy set with three possible clones; the records were not inspected.
- **Fix.** `salvaged_disk` names the disk until the erasure is committed.
- **Test.** `IncarnationTest.PowerLossRestoresNoMarkThatTheStatusHasDropped`.
- **Cost.** One journal commit.
