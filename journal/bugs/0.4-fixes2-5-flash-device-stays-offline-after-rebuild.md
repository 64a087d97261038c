# A flash device that returned after a rebuild stayed offline (fixes2-5)

**Found by** the script of an independent tester (a model), once `accept-salvage` refused to give up the missing logs.

**Symptom.** Flash devices were absent at a rebuild of the map, and then returned to their paths. `missing_write_log` remained.

**Cause.** A shard polls only the paths at which its disk records have a missing host. It had read those records during the recovery, when the map lacked the absent devices.

**Fix.** A shard that has started during a recovery reads its records again when the recovery has ended.

**Test.** `test_flash_devices_that_were_absent_at_a_rebuild_are_opened_when_they_return`.

**Cost.** One request for each shard after a rebuild.
