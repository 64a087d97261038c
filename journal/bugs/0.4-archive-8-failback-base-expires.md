# A late promotion let the base of the failback expire (archive-8)

**Found by** an independent tester (a model), on real processes of release 0.4.

**Symptom.** The promoted snapshot was past its `--keep`, and was deleted within 3 s of the promotion.

**Cause.** Only the role of a secondary protected it.

**Fix.** The promotion postpones its expiry to 30 days. A hold was rejected: the other site's `reader` certificate could not release it, so it would stay for ever.

**Test.** `test_promotion_keeps_the_base_of_the_failback`.

**Cost.** The snapshot retains the overwritten blocks for that time, unless it is deleted.
