# Testing sessions with real virtual machines

**Problem.** Writer sessions promise that two virtual machines cannot overwrite each other, and that live migration works. Both depend on when
qemu opens, reconnects and writes, which the simulation only assumes.

| Option | Result |
|---|---|
| The Linux guest of the attachment tests | Rejected: it mounts 9p, with which qemu refuses a migration, and software emulation boots it slowly. |
| `qemu-io` | It reconnects like qemu-system, but cannot migrate. |
| A boot sector that checks and increments a counter, and single writes through qemu's monitor (chosen) | It needs no kernel, has requests in progress during a migration, and notices a lost or foreign write. |

qemu cannot choose its source address, so a TCP relay stands for another host and for a floating gateway address. That also tests
the claim that a client with a token is safe behind a proxy that terminates TCP.

**Results (measured).** Release 0.3 failed 10 of the 18 cases of `test_virtual_machines.py` that ran correctly at the time: 9 accepted a second writer, and one got a
false `EPERM` after repeated reconnections. It has no `--successor-of`, so it fails all migrations. The first binary with sessions passed all scenarios.
A Linux guest whose destination had another address through source NAT completed 36 of 36 writes; on 0.3 it had completed none of 73.

**What went wrong.**

- `--successor-of` refused an export name that was copied from the JSON options with its quotation mark. It now ignores those marks.
- The boot test of attachments hung once, which looked like a session that could not activate. udev had renamed `eth0` while the link was down,
  so the test's unit could not bring it up. The guest now boots with `net.ifnames=0`.
