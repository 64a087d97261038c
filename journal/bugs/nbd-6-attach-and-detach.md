# Six faults of `attach` and `detach` (nbd-6)

**Found by** an independent tester (a model) of NBD.

| How it showed | Cause | Fix |
|---|---|---|
| `detach` removed a device that a program had open, and its buffered writes were lost. | `O_EXCL` sees only exclusive openers. | `detach` tells the kernel to disconnect at the last close, and withdraws that after 5 s. A search of `/proc` would race, and miss loop devices and containers. |
| A link led to the next volume on its device. | Only the serving process removed it. | `detach` removes it, and a new device removes other links to its path. |
| `attach` did not replace a supervisor that had ended. | The serving process inherited its lock. | The lock is not inherited, and a new supervisor waits for the running process. |
| After a rename, `--restart` exited 0 and requests hung. | A held lock counted as success, and the open was retried forever. | The command checks the name first, and waits until the process serves. A restarted process disconnects a device whose volume has lost its name. |
| A refused `attach --read-only` left a read-only supervisor on a writable device. | The check followed the start. | It precedes it. |
| `detach` succeeded without controllers, and the host stayed the owner. | The process exited after 2 s. | It keeps trying, and `detach` fails while the host can be the owner. |

**Tests.** `tests/integration/test_attachment_lifecycle.py`.

**Cost.** `detach` takes 5 s to refuse an open device, and asks a controller about a writable one.
