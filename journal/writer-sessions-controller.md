# Writer sessions: the map and the controllers

## Problem

In 0.3 a client read first and fenced at its first write. Six mechanisms then reconstructed whether those reads were
valid, and certificate and address identified their cache. Fixes in this area kept causing false `EPERM`s, two virtual
machines of one host could overwrite each other, and a live migration between hosts failed.

| Option (reasoned) | Of 14 loss, wrong-answer and leak rows | Cost |
|---|---|---|
| Patch | Ends 2 | The code grows. |
| Sessions that fence at the open (chosen) | With keyed joins and reserved versions ends 4, and 3 more for clients with a token | A writable open needs a controller. |
| A primary or a chain | Ends 4 or 5, and still needs sessions | Rewrites most of 12,000 lines. A relay prototype lost 19 to 30% (measured). |

Reconciling a volume before its activation was rejected, because one of its up to 600 servers is usually absent.

## Decisions

- **An activation compares and swaps the generation, and has a random id.** An earlier fence at the open was removed
  because a duplicate request fenced the sender's own successor.
- **A refused open of an eligible token raises `last_claim`.** The first design made a token ineligible if it was
  printed beside a connected writer. A token printed beside an unresponsive writer that returns would then read, stay
  eligible and later write from an outdated cache.
- **Only a report after the open shows that a writer is connected.** A gateway that was just killed has a recent report,
  so a rule on the report's age refuses its client. The open stores a challenge, which any controller withdraws at the
  writer's next report. That costs two commits and up to 2 s beside a live writer, and 3 s beside a dead one.
- **A clean release raises the generation,** so that readers know the writer's versions as saved.
- **A claim still waits until the former writer can get no acknowledgement,** as in 0.3.
- **Every rebuild of the map makes all tokens ineligible.** Otherwise each claim would have to wait until disks store it.
- **A successor names up to two predecessors,** because a guest can migrate twice without a write.
- **Aliases are deleted.** A name is matched against the addresses that controllers report to the client, and the source
  addresses of its other routes. This loses one case of 0.3: a new process of a fenced host is not recognized if the
  fenced name is a translated address that only stopped controllers see. Its former tokens stay ineligible.
- **Records migrate when they are decoded.** `last_claim` becomes `generation` + 1, the limit of a name that was printed
  while the volume had no owner. `last_writer` is the host cache that has written under the present generation.

## State

The 30 quick Spin searches and the 6 unit tests of the state machine pass. The controller's services and the sweeper
have never run. Open:

- The scenario's workload and `OwnershipMonitor` lack tokens, reconnections and migrations. The monitor still counts a
  closed handle as the owner (seed 74994), and accepts a refusal after any new generation, which is now too weak.
- The scripted tests of ownership, eviction, claims, takeovers and recovery, the planted bugs and the docs are unchanged.
- The model lacks the deferred activation of an open without controllers. Its two deep searches have not run.
- `writer_check.cc`: a replica can learn a generation before its claim, and then refuse a client whose certificate is
  fenced at another address.
- The migration loses the writer's token if its 0.3 process closed cleanly. It does not set `has_unconfirmed_fence`.
- `fence_revision` and `unfence_revision` must keep the tags that they have on `main`, so `sessions` goes after them.
