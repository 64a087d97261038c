# Seed 74994: the checker counted a closed handle as the owner

- **Found by** the cluster simulation, on commit d84918a: "block_index=2 changed under its owner".
- **Trace.** A crashed client's write had reached one replica. The next owner closed its handle at 2.235 s. The workload skipped
  only the writes of a closed handle, and kept reading through it. Those reads returned the older version, until a power loss at
  2.820 s made a ballot choose the abandoned write.
- **Cause.** The monitor took a connection for the owner while the volume's generation was unchanged, and a close did not change it.
  Both compared reads started after the close. The history is linearizable, and nothing promises stable reads to a closed handle.
- **Wrong guess.** The first record blamed a read that settles an unacknowledged write, and listed the seed as a wrong answer.
- **Correction.** The monitor tracks the cache of a program. A read counts only if its connection was the program's from its start
  to its end, and a changed block is an error once that cache writes again. Reads of a closed handle must still be linearizable.
- **Test.** `OwnershipMonitorTest.IgnoresReadsOfAClosedConnection`, beside the tests in which an open connection's same reads are
  rejected. The seed itself now draws another run.
