# Why the connect timeout grows

## Problem

A connection attempt, including its TLS handshake, had the 500 ms after which a silent server counts
as down. An overloaded host whose every handshake takes longer was never reached: each attempt
discarded the work of the last one. The longer timeout for a congested link did not apply, because
it needs late answers from two peers. `RpcTest.ConnectsAlthoughEveryHandshakeExceedsTheSilenceLimit`
shows it with handshakes of 700 ms. Commit `76f5410` fixed it. It records no other option, so the
comparison below was made afterward, on paper.

| Option | Verdict |
|---|---|
| Always allow 3 s | Calls wait for the first attempt, so a silent server would stall a write beyond its bound of 1 s |
| No timeout while the server is down | After a partition, TCP's growing retransmission delay would postpone the reconnection |
| Allow 3 s after an attempt has timed out | Chosen. The server then counts as down, so calls fail at once and none waits for the attempt. |

An attempt that is refused or succeeds restores the 500 ms.

## fsck

fsck makes each call once, so the failure of a first attempt made it report intact copies as unreadable. A test of the authority's rotation showed that on an
overloaded machine. With TLS, the command now connects to all shards first, and waits up to 4 s for those whose attempt has timed out. With a server
paused for 0.75 s at the start, it failed in three of three runs before, and in none of three after. There is no regression test, because it would depend on that time.
