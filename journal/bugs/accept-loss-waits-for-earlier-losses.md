# `volume accept-loss` failed because of an earlier loss

**Found by** a developer (a model) who read the code. It is shown only in simulation.

**Symptom.** The command made its change, and then failed with `no disk has stored it`, while the three members of another extent
were offline. That extent's loss had been accepted earlier.

**Cause.** The command waited for the members of every entry of the volume that records an accepted loss.

**Fix.** It waits only for the extents of its request. The acceptance of unconfirmed extents still waits for all, because its request
names only the volume, and a retry cannot tell which entries its first attempt has changed. That error is harmless: the change stays.

**Test.** `RepeatedLossTest` fails without the fix.

**Cost.** None.
