# `volume fence` failed if the owner released the volume meanwhile

**Found by** the cluster simulation, in 2 of 12,000 seeds.

**Symptom.** The command exited 1 with "nothing was fenced", and the host could take the volume again.

**Cause.** The request names the owner that the command has read, and only a present owner was evicted.

**Fix.** If no other writer has started since, the named host is fenced although it has released the volume.

**Test.** `EvictionTest.FenceEvictsAnOwnerThatHasJustReleasedTheVolume`.

**Cost.** None.
