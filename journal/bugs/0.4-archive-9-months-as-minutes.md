# `--lock 6M` locked for six minutes (archive-9)

**Found by** an independent tester (a model), on real processes of release 0.4.

**Symptom.** A lock that was typed in months lasted minutes, without a message.

**Cause.** Units ignore the letter case.

**Fix.** A duration that ends in `M` is refused as ambiguous. Reading it as months would silently make a former lock of minutes one that nothing can shorten.

**Test.** `UnitsTest.ParsesDurations`.

**Cost.** Scripts and configuration files that write minutes as `M` must use `m`.
