# A stalled log reader stopped a gateway (platform-3)

**Found by** an independent tester (a model) of the platform.

**How it showed.** With its stderr on a full pipe, a gateway served no request after its next log line, and health stayed `ok`.

**Cause.** Each thread wrote its records itself, under one lock.

**Fix.** Servers, controllers, gateways and attachments pass records to a thread through a queue of 1 MiB, and count those that
do not fit. A caller waits up to 10 ms if the queue was empty, so that a kill still loses no record. The library, commands and
etcd's launcher may fork, and so have no such thread; they drop a record if `poll` finds stderr full. A fatal error waits 1 s.

**Tests.** `test_gateway_serves_while_its_log_reader_stalls` and `LogTest`.

**Cost.** One thread, and a wake-up for each record; CPU not measured. Records can be lost. Without the thread, another writer
can still fill the pipe between the `poll` and the write. etcd writes its own log.
