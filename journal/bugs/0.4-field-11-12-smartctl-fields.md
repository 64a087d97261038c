# Two misread reports of smartctl

**Found by** an independent tester (a model), from the sources of smartmontools and public reports.

**Symptom.** 5,000 reallocated sectors in the FARM log of a SAS drive left its risk at 0.01. A new SSD of WD was 99% worn.

**Cause.** The FARM log has other keys for SAS than for ATA. `Media_Wearout_Indicator` falls from 100 as attribute 233, but rises as attribute 230.

**Fix.** The SAS keys of `farmprint.cpp` are read too, with the sum of the heads. Attribute 230 is ignored, because its unit is undocumented.

**Test.** `ReadsFarmLogOfSasDrive` and `IgnoresWearIndicatorThatRises`. Their input is not from real drives.
