# A hard disk that failed its writes made clients time out

- **Found by** an independent tester (a model) of drains and repairs.
- **Symptom.** Write latency rose to 30 s, and writes failed.
- **Cause.** Each write is attempted 32 times, each time from the end of the queue. The service time stayed normal,
  and the controllers never replaced a disk with a normal service time for a timeout.
- **Fix.** A member for which a write has waited 1.5 s is replaced if its queue is at least 8 times that of another
  member and of the replacement. Without the comparison, an overloaded cluster would add copies to its load.
- **Test.** `SaturatedDiskTest.DelaysWritesOnlyBriefly`. In one run of the tester's load, the longest stall was 2.8
  s and no request failed.
- **Cost.** The first write to each extent of the disk still waits about 2 s.
