# The risk score ignored evidence of damage

**Found by** an independent tester (a model), with synthetic smartctl reports.

**Symptom.** Four failed self-tests, defects in Seagate's FARM log, an NVMe spare capacity of 53%, and 700 defects under two rare attribute names all left the risk unchanged.

No public series has these fields, so no weight can be fitted. Each counts by its level alone, and only if it is stronger than the fitted evidence.

| Evidence | Rejected | Chosen |
|---|---|---|
| Self-tests | An alarm at the first failure: one bad sector would drain a disk, although 8 pending sectors do not | Three failures since the last passed extended test |
| Spare capacity | The share of the margin above the drive's threshold: a threshold of 99% would flag at the first percent | 80% used |
| FARM log | Merging it into attributes 5 and 187: its first reading would count as growth, and a missed one as a reset of the counters | Counters of its own, with the level limits of those attributes |

smartctl before 7.4 refuses `--log=farm`, so the server asks for it only after a report has shown the version.

**False alarms.** The four Backblaze series lack the new fields, and every drive keeps its score. Sixteen real smartctl reports keep their flags. That says nothing about
false alarms from the new limits themselves, which are not measured.
