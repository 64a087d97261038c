# `unfence` revived a connection that had been refused

**Found by** an independent tester (a model) of the library.

**Symptom.** A connection that a fenced host had opened wrote after `volume unfence`.

**Cause.** The record keeps no time of an unfence.

**Fix.** The claim records whether the open showed the client as fenced, and such a claim is never granted. A revision
in the record would not have covered a connection that shares its sibling's writer without asking a controller.

**Test.** `EvictionTest.ConnectionOpenedWhileItsHostWasFencedNeverWrites`.

**Cost.** Two tagged fields on the wire.
