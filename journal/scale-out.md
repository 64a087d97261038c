# The drain on separate machines

## Questions

One machine holds six servers of 20 disks at the drain's full rate, and has no network. It cannot answer these:

1. What does the test network carry, and how many cores does a server need for it? That is the hardware limit, and decides the shape of the machines.
2. Does the rate per disk hold from 10 to 100 equal servers, with TLS and a rack that dies in the storm?
3. Where does the time go in a storm of 400 disks on 600 servers?

## The first table: 10 servers

Measured once, on release 0.4 before any change below. Six disks with 69 GB were flagged.

| | |
|---|---|
| Elapsed | Cut off after 301 s, with 4 of 510 moves left: 1.2 MB/s per healthy disk |
| Limit | 30 s for the network: the bytes, divided by what bare TCP carries (median 305 MB/s a server) less the clients' 52. The disks need 15 s for three transfers of each byte in the time that clients leave. |
| 50%, 90% and last | First copy started: 0.3, 0.3, 0.3 s. Copies durable: 277, 295, 295 s. Read back: 278, 295, 295 s. Flagged disks empty: 285 s and over 301 s. |
| Requests, p50 / p99 | Reads 25 / 135 ms before and 26 / 110 in the drain; writes 53 / 244 and 54 / 172 |
| Processors | 29% product and load generator, 28% kernel and network tunnel, 15% stolen by the host, 28% idle |
| Disks | 41% clients, 5% copies, 3% scrubbing, 51% idle |
| A copy waits for | 78% the transfer, 9% its source, 9% more urgent copies, 3% the read-back |
| The last servers | Had no more work; there is no tail |
| In the way | The [copy window](copy-window.md). It takes the network's jitter (round trip p50 5 ms, p99 60) for a queue, and uses 23 of 250 spare MB/s. |

A second set of ten machines, on quieter hosts, copied 80 MB/s a server with the same window. The hosts thus matter more than any
effect of size, so sizes must be compared on the same machines: 100 of them, as ten clusters and as one.

As one cluster, the 100 machines collapsed under the reference load before any flag. Next question: which of three changes prevents that,
the order of TLS handshakes, a bound on pings, or fewer replacements of late servers?

Then question 2 again, with the first two changes and the loss of a rack.

For question 3, the storm on 600 servers starts at half of the reference load, which the slowest machines sustain. The reference load and the loss of a rack follow.
