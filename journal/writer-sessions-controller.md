# Writer sessions: the map and the controllers

[The client's record](writer-sessions.md) has the other half.

## Problem

In 0.3 a client read first and fenced at its first write. Read logs, provisional reads, host caches, unfinished writers, pending
releases and withdrawn claims then reconstructed whether those reads were valid, and certificate and address identified their
cache. Fixes in this area kept causing false `EPERM`s, two virtual machines of one host could overwrite each other, and a live
migration between hosts failed.

| Option (reasoned) | Of 14 loss, wrong-answer and leak rows | Source | Latency | Availability |
|---|---|---|---|---|
| Patch | Ends 2; the false `EPERM`s stay | Grows | Same | Same |
| **Sessions that fence at the open** | With keyed joins and reserved versions ends 4, and 3 more for clients with a token | Shrinks | Same after the first write | A writable open needs a controller. |
| A primary or a chain | Ends 4 or 5, and still needs sessions | Rewrites most of 12,000 lines | One more hop, or three disk writes in series. A relay prototype lost 19 to 30% (measured). | A silent primary stalls reads until its lease ends. |

Blocks are decided lazily, by reads and by the leader's sweep. Reconciling a volume before its activation was rejected, because one
of its up to 600 servers is usually absent. A seal for each extent would need replicas to lower their versions, which had caused
[a lost copy](bugs/seed-32713-acknowledged-copy-is-reverted.md).

No design orders an unanswered write of a plain NBD connection against the client's other connections, or knows whether a plain
client has kept its cache. Only a token gives that.

## Decisions

| Rule | Why not the alternative |
|---|---|
| An activation compares and swaps the generation, and has a random id. | An earlier fence at the open was removed because a duplicate request fenced the sender's own successor. |
| A refused open of an eligible token raises `last_claim`. | The first design made a token ineligible if it was printed beside a connected writer. One that was printed beside an unresponsive writer that returns would read, stay eligible, and later write from an outdated cache. |
| Only a report after the open shows that a writer is connected. The open stores a challenge, which any controller withdraws. | A gateway that was just killed has a recent report, so a rule on the report's age refuses its client. The challenge costs two commits and up to 2 s beside a live writer, and 3 s beside a dead one. |
| A clean release raises the generation. | Readers could otherwise not know the writer's versions as saved. |
| Every rebuild of the map makes all tokens ineligible, and restarts the sweep. | Each claim would have to wait until disks store it. |
| A successor names up to two predecessors. | A guest can migrate twice without a write. |
| A sweep settles the generation of its start, or the present one if the volume has had no writer since. | With only the first, opens that are more frequent than a sweep keep the volume unsettled. |

**Records migrate when they are decoded,** so copies on disks and in backups need no separate step. `last_claim` becomes `generation` + 1,
the limit of a name that 0.3 printed for a volume without an owner. `last_writer` is the last host cache that has written. A cleanly closed
attachment has no cache record left, and the age of its last write is unknown; its limit is therefore compared with the last change of
owners, as in 0.3. [Guests that have only read](sessions-across-upgrade-and-migration.md) needed a further rule.

## Lines (counted)

The map's, the controllers' and the messages' ownership files lost 1,112 lines and gained 1,351. The estimate was about 690 deleted.
Of the new lines, 234 are the sweep and the migration of old records, which it did not include.

## What failed

The first run of the old scripted scenarios found four bugs that neither the model nor 200 random seeds had shown. All are in the
policy, which the model omits:

- A challenge ended without a result once the writer's gateway reported no connection, so that owner was never displaced.
- A session that a replica had refused counted as a live writer while its connection stayed open, and blocked its own successor.
- A host with two addresses activated before the controllers had reported its names, and was refused as another host.
- **Deleting the owners' aliases was a wrong guess.** Tokens replace them as the identity of a cache, but `volume fence` names a host. A fenced
  host with translated addresses wrote again while one controller was down. `map/host_addresses.h` keeps the stored field, with a shorter rule.

The sweep's second rule failed in Spin at first. After a barrier between an activation and its claim, the modelled session wrote under
its old generation, which the sweep had settled. The client adopts the claim's generation, so only the model was wrong, but nothing had
shown that rule as necessary. It is now `claim_adopts_generation`.
