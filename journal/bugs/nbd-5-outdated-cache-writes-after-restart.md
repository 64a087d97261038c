# A restart let a host with an outdated cache write (nbd-5)

**Found by** an independent tester (a model) of NBD.

**How it showed.** A standby had ext4 mounted read-only while the primary added a file. After a restart
of its serving process, the standby could write, and destroyed that file. qemu did the same after a
restart of its gateway.

**Cause.** What the first open had observed ended with the process, but the host's cache did not.

**Fix.** The first open yields a generation limit: the lowest generation at which the volume can still
change. An attachment keeps it in the device's backend string, and qemu in its export name. A connection
with a limit writes only if its client has had every generation since. The latest owner alone does not
show that, because the same host can take the volume back on a fresh connection. So the volume record
has `preceding_generation`, the generation before its latest owner's first.

**Tests.** `ReconnectionTest`, `test_restart_does_not_let_an_outdated_cache_write` and
`test_printed_qemu_options_do_not_write_after_another_owner`.

**Cost.** One tagged field. After another owner, a fence or a map recovery, a device must be detached
and attached to write, and saved qemu options must be printed again. A device that was created below
format 3 has no limit; after a restart it writes only if its host is the latest owner or the volume has had
none. The default URI has no limit either, because it is meant to be saved and shared.
