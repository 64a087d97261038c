# The read log refused or stalled a reconnected owner's first write

**Found by** an independent tester (a model) of the takeover fixes.

**Symptom.** After a gateway restart, a first write got a false `EPERM` if 1 GiB had been read and a server was dead
(on hard disks), or if over 64 GiB had been read.

**Cause.** A hedged settlement has the other settlement's ballot as its source, which the log took for a change. Reads
beyond the log's limit count as changed.

**Fix.** Such a block is read before its settlement, and the contents are compared. **Still open:** the limit
(`long_read_refuses_write.py`), and the time of that comparison (`dead_server_stalls_first_write.py`). A digest of each
extent's table could replace the log. The log stays, because the wrong answer that it ended is worse.

**Test.** `GatewayChangeTest.RepeatedSettlingOfAnUnchangedReadRefusesNoWrite`.

**Cost.** While a member is silent, one more read of each logged block. That first write took 49 s, against 11 s before
the log (measured, one run each, `hdd`, loaded machine).
