# Simulated outages lasted at most 5 s

**Found by** a model that read the tests and their history.

**Symptom.** No random fault outlasted the library's `io_timeout` of 30 s, or the 60 s after which an absent owner is fenced.

**Fix.** From seed 1,000,000,000 on, faults are injected for 30 to 150 s, and one can last as long. A separate range
leaves the faults of the lower seeds unchanged. `./test.sh unit` runs 100 such seeds.

**Result.** 2,996 of the first 3,000 such seeds pass. The other four have the
[write timeout in a burst](journal-7-write-timeout-in-burst.md), which needs no outage.

**Cost.** 1.4 s of CPU time for each seed, instead of 0.7 s (measured on a loaded host).

**What remains.** Only one fault of disk contents is active at a time. The checkers of trims, ownership and multi-block requests
that the runs on separate machines used are not in the repository, and no real drive's cache was tested.
