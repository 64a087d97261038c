# Runtime: own tasks on epoll instead of Asio

Problem: the production code has to run in a deterministic simulation that kills, pauses and
restarts processes, and quorum operations abandon their slower requests all the time.

| Option | For | Against |
|---|---|---|
| Asio `awaitable` | Maintained; sockets and TLS included | Cancellation is cooperative and asynchronous, so killing a simulated process or abandoning a request needs shared ownership everywhere. Timers and sockets would be wrapped anyway. Its file I/O serves one request at a time. |
| Threads and callbacks | Simple tools | Not deterministic; a thread hand-off costs 82 us on the test machine. |
| A small `Task` type, one epoll loop per thread | Destroying a task cancels it, so a crash in the simulation is a destructor call. | About 600 lines of our own. |

Chosen: the third. This was a decision on paper; Asio was not benchmarked. Libraries still do the
hard parts: liburing, OpenSSL, Beast's HTTP parser, Boost's intrusive and hash containers, ISA-L.

Coroutine frames and buffers come from per-thread LIFO free lists over one arena of huge pages
([data-path.md](data-path.md)).

Abseil's hash containers were ruled out because their iteration order depends on the address of a
static variable, which would make a seed irreproducible.

Calls have no timeout of their own. A timeout cannot tell a busy disk from a dead server, and would
start repairs under load. Instead a server sends keepalives while it works, and a client fails all
calls after five silent intervals.

## TSan and io_uring

`test_map_recovery.py` under TSan reported races between two shards on the memory of an io_uring. They
were not real. A ring belongs to one thread, and a map recovery makes every shard close and reopen its
own. liburing maps it with raw system calls, so TSan missed that one thread's new ring had only the
addresses of another's closed one. `IoRingTest` produces such reports with rings that never coexist.
Opening and closing a ring now synchronize on one atomic counter. A suppression would also have
hidden real sharing of a ring.
