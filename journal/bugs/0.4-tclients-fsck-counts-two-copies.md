# `fsck` counted two copies of a snapshot's block (untraced)

**Found by** an independent tester (a model), once, on real processes: hard disks with flash, a full cluster, trims, snapshots and replaced disks.

**Symptom.** With `health` at `ok`, `fsck` reported `block=218 in snapshots s3: version=6763.82 has only 2 copies`. No read of that run was wrong.

**Wrong guess.** A retained trim record below the version floor could stay on one member, while the others report the floor. A scripted simulation raised the floor above such a record, and every member erased it, because a floor starts a reclamation.
A record that becomes retained during that reclamation is erased up to 10 s later, which could explain the report. That was not shown.
