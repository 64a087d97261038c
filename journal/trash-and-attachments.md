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
That stall is the cost, also of an upgrade.

systemd's `Restart=` would restart the mount that requires the unit, so a small supervisor process does
the restarting, and works without systemd too.
