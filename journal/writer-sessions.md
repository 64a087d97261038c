# Writer sessions: the client

[The controller's record](writer-sessions-controller.md) compares sessions with patching and with a primary.

## Problem

In 0.3 a client read first and fenced at its first write. A read log, provisional reads, host caches, owner aliases and
unfinished writers then reconstructed whether the earlier reads were valid. Each fix there caused new false `EPERM`s, and two
virtual machines of one host could still overwrite each other.

## Decision

`SessionStateMachine` fences at the open and only then reads. It does no I/O, and `ExclusiveSession` sends its requests.
A write ends as `WriteAcknowledged`, `WriteRejected` or `WriteOutcomeUnknown`.

| Source lines (counted) | Deleted | Added |
|---|---|---|
| Client, NBD, library and commands | 2,191 | 1,504 |
| Map, controller and messages | 1,168 | 1,249 |
| Total | 3,359 | 2,753 |

The estimate was 1,700 deleted and 600 added, so the code shrank by 606 lines instead of 1,100. Live migration, barriers, the
leader's sweep and the migration of old records were not in that estimate.

A writable open costs one commit of the map, and its first write one more. Later requests send the same messages as before (reasoned).

| Question | Chosen | Rejected, and why (reasoned) |
|---|---|---|
| A replica refuses a write | Repeat the claim. A grant at the same generation refuses the session. | Failing at once: the cause can be a barrier. The price is that a fenced writer without controllers waits instead of getting `EPERM`. |
| Who repeats a write under the new generation | The block's queue | Its caller: the write could then follow its successor. |
| A block has an unknown write | Raise a barrier, and return only decided versions | Keeping the failed contents as the base of partial writes, as in 0.3: it took 110 lines and did not make reads stable. |
| Another open supersedes an exported token | Disconnect at its next write, or when the same token activates | Disconnecting at once: two idle programs would disconnect each other forever. |
| A plain open finds no controller | It only reads | Activating at its first write if the cached record has no writer: this was built and then deleted, because no model has the rule. |
| A refused connection reads | Like a session, while its token is eligible | Like a reader: after `volume unfence` the token could write from blocks that an abandoned write has changed. |

`NBD_OPT_INFO` activates nothing. An attachment activates again by itself, because its lock admits one process.

## What the simulation checks

The monitor follows caches instead of generations, so it shares no rule with the product. A cache may write only if it has seen no
foreign change, and nobody has written since its first write. The last writer must see no such change at all. Two exemptions went:

- An abandoned write could overwrite a later acknowledged write of an earlier open.
- A block that was read before the first write could change by any write of the same host.

One came: before its first write, the destination of a migration can see an unanswered write of its own guest appear.

The random seeds caught four planted client bugs within 300 seeds each, but missed a reconnection that reuses its activation. Most
planted bugs therefore name a scripted test.

## What failed

- **A former holder could not restore a lost block after any new generation,** because replicas refused its version as fenced.
  In 0.3 that needed a takeover. Now every close raises the generation, and five scripted tests failed. A replica now accepts the
  contents of the version that it already stores.
- **An open without controllers reported "another writer"** (seed 535), because the response to its claim replaced its own error.
  It now sends no claim.
- **A connection that ends without a close leaves the volume unsettled.** Until the sweep ends, a session's reads need the whole
  write set. In a scripted drain beside two disks with bad sectors, such reads timed out, where those of a settled volume succeed.
  The gateway could report that it has no write in progress, and keep the volume settled. That is not built.
- **A trim beside a dead server filled the index of a small disk.** It queried 16 extents at once, saw no pressure, and then wrote
  all their unsettled holes. Such extents now take turns, and each repeats its query.
- **Two errors of the checker:** [seed 74994](bugs/seed-74994-read-through-closed-handle.md), and seed 988, in which a connection stayed
  refused after its host was unfenced.
