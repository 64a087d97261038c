# Tied reads

## Problem

A read went to one replica, chosen from stale hints, and waited for whatever that disk was doing. On
`nearline` disks at the reference load, that made read p99 55 to 61 ms, five service times. A
prototype that queued each read on all replicas had 27 ms, measured on loopback only.

## Who cancels

In the prototype, the replica that started a read told the other two. That takes half a round trip,
but needs a connection between every pair of storage threads at all times: 2,400 incoming and 2,400
outgoing TLS connections per thread at 600 servers. It also lets a client choose which peers a server
calls, and a cancellation can overtake its read. It was not built.

Here the client cancels. It uses only the connections that it has, the cancellation follows its read
on the same connection, and a server of wire format 1 needs no special case: it refuses the unknown
methods and executes the read. A cancellation takes a whole round trip, and each read costs one more
small request. Ties are therefore only for rotational disks, whose request rates are low.

## Stagger

**Measured** on 12 separate virtual machines with 20 `hdd` disks each, links of 450 Mbit/s, a round
trip of 4 to 5 ms without a drain and 9 to 11 ms in it, and 6,600 operations a second. Each figure is
one window of 13 to 15 s; the untied ones are from the adjacent window.

| Stagger | Additional disk reads | Read p99, tied / untied | In a drain |
|---|---|---|---|
| Twice the first answer's round trip of the same read | 20% | 36.4 / 33.8 ms | 44.5 / 41.5 ms |
| Three mean round trips | 7% | 32.8 / 33.8 ms | 42.0 / 38.4 ms |

The first guess made latency worse. One sample of a jittery round trip is often shorter than the time
that the start notice takes, and each duplicate also sends 64 KiB through a full link. With a round
trip of half a service time, ties gain nothing on `hdd` disks at this load. The stagger is now four
mean round trips, so that they nearly stop there. That value was not compared with untied reads. On a
fast network, the minimum of 1 ms applies, as in the prototype.
