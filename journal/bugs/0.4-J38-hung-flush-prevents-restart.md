# A drive that hangs in a flush prevents its server's restart (J36, J37, J38)

**Suspected** since [platform-7](platform-7-hung-device-prevents-restart.md), and now shown on real processes.

**Trigger.** A loop device above nbdkit hangs in the flush that a worker of io_uring is waiting for. The server is then killed. Pausing the device at a random time did not suffice, because it usually hangs in an asynchronous write first.

**Effect.** The worker stayed in `blkdev_issue_flush`, and its thread in `io_wq_put_and_exit`, both with all descriptors. Each restart failed with `Address already in use`, so the healthy disks stayed offline for as long as the drive hung.

**Fix.** Each disk flushes on a thread of its own, whose descriptor table has only that disk and an event (`FlushThread`). With the same trigger, only that thread remained, and the healthy disks served again.
A worker of io_uring always shares the table. Without a free descriptor or thread, the flush goes to the ring as before.

**What remains.** The kernel can also pass a durable write of a regular file to such a worker. That was not tried.

**Cost.** One thread and one descriptor for each disk that has flushed. The flush had a thread switch before too.

**Test.** `DeviceFlushTest.HoldsNoOtherDescriptorOfTheProcessAndReleasesTheDisk`

## J37: a stuck thread behind forwarding

Tried with 12 servers of three threads, and a library client whose limit of 40 descriptors left it 15 sockets. One thread of a server was stopped with `ptrace` for 4 s, three times.
No write failed, and the longest took 512 ms. A client with a connection for each thread had 156 ms. The stuck thread's heartbeats stop too, so the wait is bounded, and nothing was changed.

## J36: a fork while the application starts a thread

The fault is [in glibc 2.36](ci-5-fork-during-thread-start.md), and hits any thread that the child starts on a cached stack. A stress program had three threads that start and join threads with dynamic thread-local storage, while the main thread forks.
To force the race, it slept for 2 ms after each `free` within `pthread_create`.

| The child | Crashes, unforced | Crashes, forced |
|---|---|---|
| Starts a thread without the library | 7 of 30,000 | 838 of 1,000 |
| Opens a client | 0 of 30,000 | 827 of 1,000 |
| Opens a client, with the fix | 0 of 30,000 | 0 of 1,000 |

**Fix.** In a forked child, the library's threads map their own stacks (`Thread`). Other processes keep glibc's. The application's own threads in the child remain exposed.

**Test.** `ThreadStartTest.ForkedChildReusesNoCachedStack`
