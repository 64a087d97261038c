# A controller without etcd called a used disk safe to pull (control-1)

**Found by** an independent tester (a model) of the control plane.

**How it showed.** Through a controller that was cut off from etcd, `accept-loss` and `grow` changed
the former volume of a name, `fsck` passed over a corrupt volume that the controller did not know,
and `disk list --safe-to-pull` and `disk wait` approved a disk with 12 extents.

**Cause.** That of [operator-1](operator-1-purge-of-renamed-volume.md): every read fell back to the
cache.

**Fix.** The confirmed read is the default. Only what has to explain an outage of etcd calls
`prepare_monitoring_read`: `status`, `events`, `process list`, `volume stats` and the HTTP interface.
A disk in such an unconfirmed answer is never safe to pull. `fsck`, `settings show` and
`status --wait` ask for a confirmed status. The listings of keys, certificates, maintenance windows
and the audit log, `map backup`, and the first list of revocations that a process receives had the
same fallback, and have lost it.

**Test.** `VolumeCommandTest.ControllerWithoutMapStoreAnswersOnlyMonitoringRequests`.

**Cost.** All other commands, including `disk list` and `map backup`, fail without etcd.
