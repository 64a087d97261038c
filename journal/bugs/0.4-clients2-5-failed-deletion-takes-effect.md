# A deletion that had failed took effect when a partition healed (clients2-5)

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** A deletion timed out or was interrupted, and its process exited. Another client wrote to the volume. The kernel then retransmitted the request of the closed
socket, and the volume went to the trash or was purged with those writes.

**Cause.** The controller takes a missing FIN as proof that the sender still waits, and nothing in the request showed its age.

**Fix.** A deletion carries the `last_claim` of its lookup, and is refused once another session has claimed the volume.

A deadline in the request would not cover a command that is interrupted before it. A proof that the connection is open would not cover a commit that etcd delays.

**Test.** `VolumeCommandTest.DelayedDeletionSparesAVolumeThatALaterSessionHasWritten`.

**Cost.** A deletion that races with a session's first write must be repeated.

**Still open.** The outcome of a failed command stays unknown. A shared volume has no claims, and the running owner of a volume that is deleted with `--force` makes no new one,
so such a late deletion still takes their later writes with it.
