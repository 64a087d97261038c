# A deletion that had failed took effect when a partition healed (clients2-5)

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** A deletion timed out or was interrupted, and its process exited. Another client wrote to the volume. The kernel then retransmitted the request of the closed
socket, and the volume went to the trash or was purged with those writes.

**Cause.** The controller takes a missing FIN as proof that the sender still waits, and nothing in the request showed its age.

**Fix.** A deletion carries the `last_claim` of its lookup, and is refused once another session has claimed the volume.

A deadline in the request would not cover a command that is interrupted before it. A proof that the connection is open would not cover a commit that etcd delays.

**Test.** `VolumeCommandTest.DelayedDeletionSparesAVolumeThatALaterSessionHasWritten`.

**Cost.** A deletion that races with a session's first write must be repeated.

## Shared volumes and running owners

That fix missed the writers that need no further claim: those of a shared volume, and the running owner. The latter needed no `--force` either, if it closed the volume before the request arrived.

**Fix.** Such a deletion takes [two requests](../../docs/design/takeover.md#deletions). The first fences, and the second holds only if no session has started since.

| Option | Why not |
|---|---|
| An age limit in cluster time | It leaves a window of that length, and a commit that etcd delays. |
| Always go through the trash, and purge in a second request | The volume still disappears, and is purged a week later. |
| Compare the replicas' latest versions with the lookup | A forced deletion beside a busy writer would never succeed. |
| A field of its own for the preparation's id | A controller of 0.4 would keep it across a claim. `last_writer_activation` is unused after a fence, and every release overwrites it. |

**Tests.** `PreparedDeletionTest`, `spec/deletion.pml` with four counterexamples, and `failed_deletion_takes_effect_later.py`.

**Cost.** One more commit, and the wait for its fence. A late first request fences the writers of a command that has failed. The outcome of a failed command stays unknown, as in any network.
A controller of 0.4 deletes at the first request.
