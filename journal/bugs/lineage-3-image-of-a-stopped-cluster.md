# Any three servers confirmed the image of a stopped cluster

**Found by** an independent tester (a model) of the fix of [journal-12](journal-12-outdated-servers-serve-old-blocks.md).

**Symptom.** etcd was imaged after the storage servers had been stopped. After its restore, three outdated servers of seven served
overwritten blocks.

**Cause.** The majority omitted the servers that a confirmed map records as offline, and that image records all of them so.

**Fix.** Every server with a working disk counts, with [two exceptions](final-2-3-servers-that-a-confirmation-awaits.md).
Counting only the confirming servers that the map records as online was rejected:
an image from the middle of a shutdown would still let a few servers confirm it.

**Test.** `HalfOfTheServersConfirmNoMapThatRecordsAllAsOffline` fails without the fix. It replaces the test of the exemption.
The set-up `repeat_growth` now lets the servers confirm the map before it edits the missed disks' records.

**Cost.** A cluster that has lost half of its servers one after another needs `evac disk fail` before a restarted controller opens volumes.
