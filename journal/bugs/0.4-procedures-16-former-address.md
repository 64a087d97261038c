# `disk add` used a server's former address

**Found by** an independent tester (a model), on real processes.

**Symptom.** After a machine with a new address had taken a failed server's name, `disk add --server` went to the old one.

**Cause.** The address of a failed disk counted as the shard with the fewest disks.

**Fix.** It counts only if it belongs to the same listening address as a working disk, or if there is none. Ignoring all failed disks would leave a shard empty after its only disk has failed.

**Test.** `disk_add_uses_former_address.py`.
