# qemu waited two hours for a gateway that had lost power (nbd-10)

**Found by** an independent tester (a model) of the NBD gateway.

**How it showed.** A read was outstanding when the gateway's machine lost power. It still waited 90 s after the restart.

**Cause.** The request had been acknowledged by TCP, so qemu's host sent nothing until its keepalive. qemu 7.2 has no option for that time.

**Fix.** `ConnectionRegistry` stores the addresses of the connections. After a restart it connects between the same addresses and
ports, which is TCP's own discovery of half-open connections, and needs no privilege. It retries for two hours.

**Test.** `test_read_continues_after_power_loss_of_the_gateway`. It replaces a test of qemu's keepalive timer, which no fix could change.

**Cost.** At most five durable file updates a second while connections change, on a thread that serves none. A connection of the last
0.2 s, and an address that moves to another machine still need the keepalive.

**Behind a firewall.** A tester of this fix showed that the usual rule `ct state invalid drop` on qemu's host discards the gateway's SYN (edges-3).

**Wrong guess.** We took it that nothing passes such a firewall without the connection's sequence numbers. But Linux's connection tracking passes a SYN-ACK on an established connection,
and TCP answers it like the SYN. No ordinary socket sends one, so `ResetSender` uses raw sockets, once the SYN has had no effect for a second.
The first version repeated it every second. The resets that answered it kept the firewall's entry alive, so no SYN was ever refused, and the gateway never stopped. It is now repeated every 30 s.

The gateway's unit therefore has `CAP_NET_RAW`. The process opens two sockets that can only send, and drops the capability before it starts a thread, because threads have their own capabilities. It closes the sockets once no former connection is left.
Until then, at most for two hours, a compromised gateway could forge packets. Without the capability, only the SYN is sent.

`firewall_defeats_connection_reset.py` failed before and passes now with IPv4, IPv6 and IPv4-mapped addresses. Other firewalls than Linux's were not tried, and the unit was only checked with `systemd-analyze verify`.
