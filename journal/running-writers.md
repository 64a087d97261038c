# A running writer keeps its volume

## Problem

A tester of release 0.4 found eleven ways in which a writer lost its volume, or kept it or its address, wrongly. They break three rules: a running writer keeps
its volume until it is fenced, a fence stops every session, and an open that never writes changes no other session. All options below are reasoned, unless marked.

## A reconnection

| Option | Result |
|---|---|
| The client claims right after its activation | Two commits, between which another session can take the volume |
| The activation is the whole claim | The open waits for the confirmation of the fence, so one unavailable extent stops all reads. |
| **The activation keeps the writer, and the claim follows in the background** | No gap, and reads wait for nothing. The second step also works with a controller of 0.4. |

An uninterrupted writer no longer raises `last_claim` at a reconnection, so printed options outlast a restart of its gateway. If another session has activated in between,
it needs a new claim (`resumption_needs_writer` in Spin). That session then loses, although it has not written either. Letting it win would let one `qemu-img info` end the protection.

**Wrong guess.** The first version made that claim in the activation too, taking the delayed open of a dead client for too rare. A tester showed it twice with a partition of 4 s: the replacement guest got `EPERM`.
The claim now waits for a read, and for the proof that its connection is open.

## Refusals

| Option | Result |
|---|---|
| Raise `last_claim` at `volume unfence` | Refuses the replacement guest if it has not written yet, and misses refused claims |
| Raise `last_claim` as before, and record which limits it spares | A controller of 0.4 refuses a spared token without a record. It reads beside the writer, and a new controller admits it later. |
| **List the refused tokens** | A controller of 0.4 admits a listed token, so a client asks for the list alone only once every controller has shown that it is newer. |

A gateway that starts beside an absent controller cannot learn that, as a tester showed. The volume's record therefore keeps the answer, and a cluster that a later release has created needs none.
The same tester made a refused destination eligible again by a claim of its source, which cleared the list. Refused successors have a list of their own.

The successor of a refused token inherits its cache, and is refused too (`refusal_ends_successor`). A token that its client has just made is not listed, because it never reconnects.
`attach --own` now uses such a token, so the attempts of a standby target every 10 s fill no list.

## An open before the first write

The tester proposed to let an exported token activate again if no other activation of it has followed. That alone lets the delayed first write of a killed guest refuse its restart, so the
gateway also proves the connection open. The record names a connection by its first activation: with the latest one, a lost response would disconnect the client.

A TCP proxy gives that proof for a dead client, whose first write then [refused its replacement](bugs/0.4-tfix-8-proxied-write-takes-volume.md). A later token that is still open now forbids the activation.

The destination of a live migration is still disconnected if another token opens the volume while that has no writer. It has no activation to resume.

## The floating address of a target

| Option | Result |
|---|---|
| Drop it without a controller's response (the tester's proposal) | An outage of the controllers stops a target that could go on writing. |
| **Drop it if neither a controller nor the replicas confirm the generation** | The replicas learn of every fence before the next writer starts. They are asked only while no controller responds. |

The script watches for updates instead of an alarm, so it also drops the address if the attachment has no process. It counts its own iterations, so no step of the clock matters.

## An idle polled owner

[The first record](bugs/client-3-idle-polled-owner.md) rejected marking such an owner, because a power loss of it and of all controllers then needs `volume fence`. That is a wait, and the
alternative takes the volume of a running program. A controller that sees the connection end removes the mark, so no ordinary crash needs an operator. A reporting thread would need a second
set of connections in every polled client.
