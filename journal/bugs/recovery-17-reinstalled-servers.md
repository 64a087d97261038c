# A rebuild waited for reinstalled servers that were running

**Found by** an independent tester (a model) of recovery and upgrades.

**How it showed.** Three machines with etcd and disks were reinstalled. `map reconcile` waited for their disks
without end, and after `--allow-incomplete` half of the blocks returned errors.

**Cause.** Such a server takes the paths of its disks from the map, which was lost.

**Fix.** The rebuild sends each awaited disk's path and identity to its recorded address. The server opens the
path if it holds that disk.

**Test.** tests/integration/test_reinstalled_servers.py, which fails without the fix.

**Cost and limits.** One new method, and up to 1 s for each attempt of a rebuild with unreachable servers. A server
that starts after an attempt can wait a minute for the next one. At least one server must know its paths.
