# A deletion on the source rolled the secondary back (backup-2)

**Found by** an independent tester (a model), on real processes of release 0.4.

**Symptom.** The source deleted its newest snapshot. The secondary pulled an older one, and its copy of the deleted snapshot expired.

**Cause.** "Newest on the source" was taken for "later than mine".

**Fix.** The secondary stores the source's limit of its last snapshot. If the source's current snapshot precedes it, the mirror is `failing` until the next one, unless the source's role names that snapshot.
Creation times would need no new field, but clocks can be set; they decide only while the limit is unknown, as in a record of 0.4.

**Test.** `test_deletion_on_the_source_does_not_roll_the_secondary_back`, `PullPlanTest.DoesNotGoBack*`.

**Cost.** None.
