# A restored volume had silently left its group (archive-2, archive-3)

**Found by** an independent tester (a model), on real processes of release 0.4.

**Symptom.** After `volume delete` and `volume restore`, `volume revert GROUP` exited 0 without that volume. The volume had no scheduled snapshots, and its mirror stood still without a health check.

**Cause.** The deletion removed the group and its policies from the record. A revert took the present members, and matched their snapshots by name. A source without a policy turned the check of the lag off.

**Fix.** The trash keeps the membership, and changes of the group and of its policies apply there too. A revert refuses a group if a volume outside it has a part of the snapshot, or if the snapshots only share a name.
A secondary keeps the period of a removed policy. Reporting every source without a policy was rejected, because mirrors of manual snapshots are legitimate.

**Test.** `test_reverts.py`, `test_mirror_without_new_snapshots_is_reported_as_lagging`.

**Cost.** The revert of a group lists the snapshots of all volumes. After a deliberate removal of the last policy, `mirror_lagging` stays until the mirror is started again.
