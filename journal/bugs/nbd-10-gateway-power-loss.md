# qemu waited two hours for a gateway that had lost power (nbd-10)

**Found by** an independent tester (a model) of the NBD gateway.

**How it showed.** A read was outstanding when the gateway's machine lost power. It still waited 90 s after the restart.

**Cause.** The request had been acknowledged by TCP, so qemu's host sent nothing until its keepalive. qemu 7.2 has no option for that time.

**Fix.** `ConnectionRegistry` stores the addresses of the connections. After a restart it connects between the same addresses and
ports, which is TCP's own discovery of half-open connections, and needs no privilege. It retries for two hours.

**Test.** `test_read_continues_after_power_loss_of_the_gateway`. It replaces a test of qemu's keepalive timer, which no fix could change.

**Cost.** At most five durable file updates a second while connections change, on a thread that serves none. A connection of the last
0.2 s, a firewall that drops the SYN, and an address that moves to another machine still need the keepalive.

**Still open.** A tester of this fix showed that the usual rule `ct state invalid drop` on qemu's host discards the gateway's SYN
(edges-3); `firewall_defeats_connection_reset.py` is expected to fail. An ordinary socket cannot send anything that such a firewall
accepts without the connection's sequence numbers. A raw socket was not tried, because the gateway would need `CAP_NET_RAW`.
