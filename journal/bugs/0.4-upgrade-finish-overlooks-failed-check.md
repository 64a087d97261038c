# `upgrade finish` overlooked a failed disk check

**Found by** a developer (a model), by reading the code, and then shown in a simulation.

**Symptom.** The command committed without `--force`, although a server had reported that this release cannot read its disk.

**Cause.** A check counted only while its server was connected to the controller that got the command. Otherwise the disk counted as absent, which does not stop the upgrade.

**Fix.** A failure counts until a later check of that disk replaces it. The command also asks every controller for its status first, because the map stores nothing while the upgrade is pending.
The new health check `upgrade_checks_running` tells it to wait.

**Rejected by reasoning.** Refusing beside any absent disk would make `--force` the normal case in a large cluster, and that option ignores failed checks too.

**Tests.** `UpgradeTest.FailedCheckCountsAfterItsServerHasDisconnected` and `CheckThatOnlyOneControllerKnowsOfCounts`.

**Cost.** With an absent disk, the command waits 6 s instead of 3, and longer beside a silent controller. A disk that is pulled after its failed check needs `--force`, or a restart of the controllers.
A server that has reached no running controller still counts as absent.
