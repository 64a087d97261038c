# A drain freed intact copies before anybody had read the new ones

**Found by** an independent tester (a model) of faulty media.

**Symptom.** Three intact disks were drained to three new ones that dropped their slot writes. All 256
blocks were lost. With two such targets, `health` was `ok` with one real copy.

**Cause.** A synchronization only queued its extent for a later scrub, which waited for the end of the
drain. The cutover followed at once.

**Fix.** In a transition, a synchronization ends only when the member has read its new blocks from the
disk. A new member reads all of them, since mirrored writes and the copies of an interrupted run are as
unproven as its own. A corrupt block is copied again. After three failed rounds the member fails with
`io_error`, and the controller chooses another disk.

**Tests.** `read_back_test.cc`; both fail without the fix.

**Cost.** Each target reads every byte once more. Draining one extent of 256 MiB between idle `hdd`
disks took 4.49 s instead of 2.55 s (simulated, one run each). On links of 40 MB/s, `OvertakingTest`
took 1.31 s instead of 0.96 s, so its limit of 1 s became a share of the whole drain: 50% now, and 91%
without priorities or without preemption. The rate of a storm was not measured.

**Failed attempts.**

- Reading back in every transition raised the stall after two failed disks from under 3.5 s to 4.4 s
  (simulated). That cutover frees nothing readable and all I/O waits for it, so it is exempt.
- Counting lost blocks as failed read-backs evicted every target of an extent that had one.
- A higher priority for the read-back did not shorten `OvertakingTest` consistently over six seeds.
