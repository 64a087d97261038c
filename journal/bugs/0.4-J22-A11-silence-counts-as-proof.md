# A silent NBD connection counted as open (J22), and a proxy hides a closed one (A11)

**Found by** reviews of the journal and of the caveats of release 0.4.

**Symptom.** A client without a token has used up the six bytes for proofs on a connection to an ordinary volume. After 2 s of silence, the gateway started that connection's write to a range that a sibling had written.
On a path that loses the FIN, an abandoned write would thus replace a later one. The start without a proof was shown on real processes; the loss of the FIN was not staged.

**Cause.** [`IdlePeerCheck`](fencing-3-probe-bytes-used-up.md) took responses to keepalives for a proof, although a closed socket sends them too.

**Fix.** It is deleted, as it was for shared volumes. The write waits for the next reply, which renews the bytes. If none is due, it gets `EIO`, since it would wait forever:
each takeover from another gateway also probes the client's idle connections.

| Other source of proofs | Why not |
|---|---|
| TCP's urgent data | A second urgent byte can turn the first into stream data. |
| Empty chunks of a structured reply | NBD allows an empty chunk only as the last one. |

**Tests.** `test_silence_is_no_proof_of_an_open_connection` and `ConnectionOrderTest.WriteWithoutPrefixBytes*`.

**Cost.** fencing-3 returns for such clients, in a narrower form: behind about four waiting writes that overlap a sibling's requests, further overlapping writes wait too.

## The proxy

This stays open, with the expected failure `test_abandoned_write_behind_a_proxy_follows_no_later_one`. Compare two histories of connections 1 and 2:

1. The client's write on 2 is acknowledged. It then writes the same block on 1.
2. The client writes on 1 and closes it, but the proxy delays that write. The client's write on 2 is acknowledged.

The proxy sends and acknowledges the same bytes at the same times in both. The write on 1 must take effect in the first, and must not in the second. So a gateway must refuse the first history, or lose the second.

| Option | Why not |
|---|---|
| Only the newest connection without a token may write, as the audit proposed | It does refuse the first history, and so ends multi-conn for `nbdcopy` and the kernel's client, on every path, for a set-up that the guide forbids. A token already is that rule. It would not help a shared volume, whose clients all have the proxy's address. |
| Refuse only if 2 was opened after the first request on 1 | The kernel's client replaces one of several connections, and then writes on the older ones. It also misses an abandoned first request. |
