# A timed-out NVMe write replaced the host's later write (tclients-3)

**Found by** an independent tester (a model), on an emulated target machine with Linux 6.12. Linux 6.1 passed. By reading, release 0.4 has it too.

**Symptom.** The attachment's process was paused for 50 s, and then killed. The host repeated its writes after their timeout, and overwrote each block once the repetition was acknowledged. Four of eight blocks then had the older data.

**Cause.** That kernel's target accepts a host's new connection while the former one has requests, so the device had both copies of a write. After a restart, the NBD driver resends each on its own timer. The first copy could thus arrive after the next write.

**Fix.** `DeviceWriteOrder` has three rules.

| Rule | Without it |
|---|---|
| Overlapping writes and trims of a device run in the order of their arrival. | A first copy that has arrived could still be overtaken, as by a write after a trim. |
| After a restart, no write is answered until the kernel's count of writes in flight has matched those received for 0.3 s. | The next write arrives before the first copy. |
| A write of that period is answered only once the overlapping ones of that period are complete. | A second restart reorders the first copy and the next write. |

The count omits a request while the kernel requeues it, hence the 0.3 s. A device whose `iostats` is off counts nothing, and waits for 4 s.

| Other option, on paper | Flaw |
|---|---|
| Give the target one controller id, so that it refuses the new connection | As we recall the kernel, the refusal tells the host not to retry. It also admits only one host. |
| Freeze the device's queue after a restart | It is exact, but a kill during a freeze [can deadlock](identity-3-kill-during-growth.md). |
| Refuse NVMe on such kernels | Stops working targets at the upgrade. |

**What remains,** by reading, all with a host that has given up a request on such a kernel. A first copy is invisible while it waits for one of the device's 128 tags, or for longer than 0.3 s in a requeue.
If the host fails a write instead of repeating it, and overwrites the block before the attachment restarts, nothing tells the order of the two.

The tester's script passes in its modes with a restart, a discard and a reload, once each. It also lost nothing with 200 and 450 concurrent writes, which exceed the tags.

**Cost.** The first writes after a restart wait for the last resent one, which takes up to 3 s, and for 0.3 s more. Overlapping writes of one device are no longer merged.

**Tests.** `DeviceWriteOrderTest`, one for each rule.
