# Waiting writes blocked another volume's reads, and an open ignored its timeout (hosts-8)

**Found by** an independent tester (a model) of the hosts.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Without controllers, three connections' first writes blocked an 8 MiB read of another volume | They held all of their client's gateway memory | Only a connection without other requests may take the last 32 MiB of a budget | `QueuesOfWaitingConnectionsLeaveRoomForTheLargestRequest` |
| `evac_open_volume` failed after 10 s of an `io_timeout` of 60 s | A transient failure was not repeated | The library repeats it | `test_opening_is_repeated_until_io_timeout` |

**Rejected.** Limiting a connection without a writer to 4 MiB would block its own reads sooner, and miss writes that wait for a disk.

**Cost.** Deep queues of one client name get 96 MiB of the shared memory instead of 128 MiB; throughput not measured.

## Large first writes

Eighteen connections with one waiting write of 32 MiB each still used up the memory. Until its connection has a writer, a write now also counts
against a budget of 384 MiB. The test is `test_large_first_writes_block_no_read_of_another_volume`. When that budget is used up, an owner's new
connection cannot start a large write either. Requests that wait for unavailable extents can still take all shared memory.
