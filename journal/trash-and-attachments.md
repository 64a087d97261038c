# The trash's clock, and the attachment's timeouts

## Trash

A deletion time in the record would let one wrong clock purge everything. The record holds the time left
instead, and the leader subtracts an hour after it has seen the same revision for an hour of its own
timer. An older map or a new leader can only delay a purge. Trashing half of the deleted volumes in the
seeded recovery test found a wrong answer that purging had hidden: a rolled-back map served the trashed
volume under its former name.

## Attachments

The kernel resends a lost connection's requests only when their timer fires. A short timeout would
shorten the stall after a crash, but it also closes a live connection, so a request that always takes
longer, such as a large discard, would never complete. Timeout 0 never closes one, and checks every 30 s.
That stall was the cost, also of an upgrade.

The two effects turned out to be separable. The driver closes connections by its own timeout, but the
timer is the block layer's, which `/sys/block/nbdN/queue/io_timeout` sets alone. At 2 s, a read that was
in progress at a kill completed after 4.5, 4.6, 3.9, 4.1, 4.7 and 3.5 s in an emulated guest, and outages
of 40 and 120 s failed no request. The price is a kernel log line per waiting request and expiry, which
is why it is not 1 s. Rejected on paper: a supervisor that keeps the socket and the requests in progress.
It would be on the data path, and could itself not be upgraded.

systemd's `Restart=` would restart the mount that requires the unit, so a small supervisor process does
the restarting, and works without systemd too.

The first boot under systemd, with the cluster down, showed that the unit's retries succeeded too late:
the mount had already failed with its dependency, and nothing started it again. `x-systemd.wanted-by`
lets every retry pull the mount in. The unit was also ordered before `remote-fs-pre.target`, which, from reading, made
all network mounts and logins wait for its attempt; the mount's own dependency is enough for both
orders. The test takes the link down after the units that need the network have stopped, and then finds
the file system clean and the volume without an owner.
