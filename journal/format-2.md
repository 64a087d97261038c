# Extensible formats

Format 1 encodes a structure as its fields in order, and its readers must consume the input exactly.
Owners, floors, the trash and the map's history all needed new fields, during a rolling upgrade.

| Option | Outcome |
|---|---|
| Protocol Buffers | Rejected on paper: every message would exist twice for as long as format 1 is spoken |
| A length before each structure | Rejected on paper: the encoder must know the peer's version, but hedged requests are encoded once and go to controllers of either version |
| Tagged fields after the whole value, keyed by the number of their structure | Chosen: cutting off the tail yields format 1, so only the frame writer and the map commit know about versions |

The price is that a tagged field vanishes silently on its way to an old peer. `volume delete` shows the
danger: an old controller would drop "keep it in the trash" and purge, so the sender checks the cluster's
format first. A client also waits for the server's greeting before its first request.

Controllers are not listed in the map, and an old one stops at any format 2 record, so the map cannot
collect the versions. Storage servers talk to every controller and client, and report in their heartbeats
instead. Switching as soon as the servers were upgraded would have cut off the gateways, which the runbook
upgrades last; any connected old program therefore delays the switch.
