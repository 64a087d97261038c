# The controller's HTTP listener

## Problem

Operators need metrics, a web page and a way to push scores. At 12,000 disks one scrape is 7 MB of
text, and the controller's loop also answers heartbeats within 1.5 s, so it must not format that.

## Options

| Option | Verdict |
|---|---|
| Handlers on the controller's loop | Not built. Every scrape and page would stall heartbeats and lookups, and the simulation would contain HTTP. |
| cpp-httplib on its own threads | Not built. It has its own sockets and TLS, so the owner check and the certificate roles would exist twice. |
| Beast's parser over `Network`, on one more thread | Chosen. The listener gets TLS and admission from `ClusterNetwork`, and the parser is the one that the etcd client uses and the fuzzer covers. |

The thread sends admin RPCs to its own controller, which therefore needs four more methods in the
`controller` role. That adds no power: the same credentials write the map. A scraper should not hold
an operator's key, so `monitor` is a new role. The metrics format is 30 lines of code; prometheus-cpp
would add a shared library for only its serializer.

## What went wrong

- The first cache kept a snapshot for ten times as long as its fetch took. A fetch that merely
  waited for the cluster to start then hid all disks for 5 s. The lifetime now depends on the number
  of disks. The first guess for that failure, a cached error, was wrong, though errors are now no
  longer cached either.
- During a storm the page showed 2 min for queued disks and 6 s overall; the storm ended about 6 s
  later. Disks drain in turn, so a disk's own rate says little. Its estimate is now capped by the
  overall one, which in turn is too low while one slow disk is hidden among fast ones.
- A full draining disk looked like an active one with high risk, until it got an inner border.

## Figures

Measured at 12,000 stand-in disks; docs/operations/monitoring.md has the setup. A push takes 188 commits of 64
disks, four at a time: 0.49, 1.14 and 0.48 s. No election or offline event occurred meanwhile.
Rebuilding the page's 12,000 cells takes 151 to 174 ms and updating them in place 16 to 25 ms, so the
grid is rebuilt only when the set of disks changes.

## Logs

Parsing "key=value" out of a finished message would let a path or a peer's error text forge fields.
The JSON format instead walks the format string and formats each argument by itself, which needed
no change at the call sites beyond naming their unnamed `{}`.
