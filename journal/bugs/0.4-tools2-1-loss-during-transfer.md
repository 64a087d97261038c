# A loss that was accepted during a pull was never restored (tools2-1)

**Found by** an independent tester (a model).

**Symptom.** The pulled snapshot and all later ones were `ready` with zeros in the lost extent, and a planned promotion served them. A restore, clone or import
could likewise exit 0.

**Cause.** A transfer compares and writes each extent once. The acceptance marked only the existing snapshots, and the transfer then sealed the damaged head
above the mark.

**Fix.** The commit that accepts a loss or a salvage clears the transfer's token and ends its sessions. A salvaged server asks for that also if the volume has
no snapshot. A rebuild clears the token too: ending the sessions, as first proposed, does not stop the transfer to a shared volume, which has none.

**Test.** `TransferFenceTest`, for a loss, a salvage and a rebuild, each with an ordinary and a shared volume.

**Cost.** The transfer starts again.
