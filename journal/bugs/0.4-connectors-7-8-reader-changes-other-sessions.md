# A reader disconnected a guest, or invalidated printed options (connectors-7, connectors-8)

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** After `nbdinfo`, the gateway closed the connection of a guest at its first write, and a qemu without `reconnect-delay` got `EIO`. After `qemu-img info` beside a writer, the options for the next guest got `EPERM`.

**Cause.** The record could not tell another token's activation from a reconnection, so no exported token activated again. A refusal ended the eligibility of all tokens instead of one.

**Fix.** The record lists the latest connection of each token, and the refused tokens. [The options](../running-writers.md).

**Test.** `RunningWriterTest.ReadersDisconnectNoGuest*`, `ClosedOrSuperseded*` and `PrintedOptions*`; `reactivation_checks_connection` and `refusal_ends_successor` in Spin.

**Cost.** Up to 1 KiB in a volume's record. The former behaviour returns after 16 other tokens or 32 refusals, and after an upgrade until one client of the volume has heard from every controller.
