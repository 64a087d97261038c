# A cluster refused the restore of its own large volume (backup-16)

**Found by** an independent tester (a model).

**Symptom.** A volume of 5 TiB that had needed `--extent-size` could not be restored, cloned, imported or mirrored.

**Cause.** A copy got the default extent size, with too many extents.

**Fix.** A default that would reach the limit is raised until the volume has about 16,000 extents. An option for each of the four commands would have left the
default wrong, and existing manifests lack the extent size.

**Test.** `ExtentSizeTest.GrowsIfTheVolumeWouldExceedTheLimitOfExtents`, `test_volume_that_has_needed_larger_extents_is_restored`.

**Cost.** None.
