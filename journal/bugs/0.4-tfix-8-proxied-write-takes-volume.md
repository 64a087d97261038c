# A killed guest's proxied first write took the volume (tfix-8)

**Found by** an independent tester (a model) of the fix of [connectors-7](0.4-connectors-7-8-reader-changes-other-sessions.md), which caused it. Release 0.4 did not have it.

**Symptom.** A guest behind a TCP proxy was killed during its first write. The proxy delivered the write after a new guest had opened the volume. The new guest then read that data, and got `EPERM`.

**Cause.** A connection activated again once TCP had shown its peer, but that peer was the proxy.

**Fix.** It activates again only if no later token is still listed. A reader's clean close erases its entry. Any other connection is closed, and a reconnection proves that its client runs.
The first version also counted the last writer's token, so the delayed reconnection of a killed writer disconnected its replacement. The controller decides, because the gateway's record can lack the reader's close.

| Other option, on paper | Flaw |
|---|---|
| Wait for the proxy's FIN | It can be late by any time. |
| Activate again only after opens without a token | `qemu-img info` with printed options disconnects a guest again. |
| Let a reader send the writer's release | That ends its activation, which orders the abandoned writes of connections without a token. |

**Cost.** One commit at the clean close of a reader with a token, for which the close waits up to 1 s. If that reader is still open, was killed or found no controller, a guest that has not written yet is disconnected at its first write, as in release 0.4.
A replacement without a token is not protected, because it cannot be told from `nbdinfo`. The rule only forbids steps of `spec/ownership.pml`, which is unchanged.

**Tests.** `RunningWriterTest.ProxiedFirstWriteOfAKilledGuestExcludesNoReplacement`, `GuestReconnectsAndWritesBesideAnOpenReaderWithAToken` and `OwnershipMachineTest.OnlyTheLatestConnectionOfATokenActivatesAgain`.
