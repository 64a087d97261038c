# Unfinished fixes of drains

These commits hold fixes, tests and journal files. The next commit removes them, because the full tests have not run on them.

- a5effed Attempt: read back before a cancellation frees a target, and keep former holders
- 4d14dc6 Attempt: replace a staying member that cannot commit its journal
- f85acca Attempt: keep a failed disk failed after a duplicate registration

With the first, `RandomRecoveryTest` fails on seed 1000011. Its `bench/failover/check_drains.py` runs a storm with 1 GiB extents,
which failed three of three runs: one or two of 36 extents were unrepaired after an hour, despite a readable source. Two sources
refused the copy with `request_count=1025, above the limit of 1024`.
