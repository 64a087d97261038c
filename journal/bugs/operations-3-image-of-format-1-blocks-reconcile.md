# `map reconcile` never ended on an etcd image of format 1

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After an earlier map loss, the command repeated "the map is being rebuilt" on an image from before the
upgrade.

**Cause.** It committed the disks' interim cluster ids and started again, but a map of format 1 drops that field.

**Fix.** That commit raises the format to 2, as the rebuild would.

**Test.** `test_map_is_rebuilt_from_an_image_of_format_1_after_an_earlier_loss`.

**Cost.** None.
