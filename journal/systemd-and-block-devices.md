# The systemd units and real block devices

The units had only passed `systemd-analyze verify`, and every disk had been a file. The package was
installed by the guide in Debian 12 guests under qemu with software emulation. Each had two NVMe
disks (512 and 4,096 bytes per sector), an ATA disk and a SCSI disk.

## What worked unchanged

The guide on four guests, io_uring and smartctl as the service user, the restart after SIGKILL, and
the refusal of a device with a file system, a partition table, a swap area or a mount.

## What did not

| Finding | Change |
|---|---|
| With `PrivateTmp`, `disk add --path /tmp/x.img` succeeded. systemd deletes that directory when the unit stops, so one restart of three such servers would lose data. | `/tmp` and `/var/tmp` are read-only instead |
| A block device that was added to a server with simulated disks accepted `sim fail` | Only regular files are simulated |
| `O_EXCL` failed at once on a claimed device, while the lock of a file is awaited for 3 s. A killed process keeps both until its requests complete, so a quick restart could mark a disk as failed. Found by reading; the test holds the claim itself. | The open waits as long as the lock |
| A disk whose link udev has not created yet counts as failed. Found by reading. | The storage unit starts after `systemd-udev-settle` |
| The storage unit held `CAP_SYS_ADMIN` without a system call filter. `systemd-analyze security` rated it 8.5. | 2.8 with the filter and the other options |
| After a controller's restart the runbook waited for "a leader", which holds even if that controller never returns | `evac status --wait` asks every controller |

`ProtectSystem=strict` and `PrivateDevices` were left out, because they would refuse the disk files
and devices of existing installations. A helper process for smartctl would take the capabilities
from the server, but the group `disk` can already write every disk of the machine.

With the new units, one guest ran an etcd member, a controller and a storage server beside three
native servers, under 20 verified requests a second. Its processes were killed, then its power was
cut, and it returned with two disks swapped and an NVMe reliability warning set in qemu. smartctl
reported the warning, the disk was flagged and drained, no request failed, and fsck found three
copies of every block.

## A failed attempt

Four emulated guests on a busy host could not carry 30 requests a second: an idle etcd took a whole
emulated core. With repeated kills of a server, 42 requests failed after their 30 s timeout, and no
read was wrong. After a power cut of all four, connections kept exceeding the 0.5 s limit for a TLS
connection, and the cluster had not recovered when the attempt was ended after two minutes. One guest
beside native processes was enough for the units, and the rolling upgrade is tested on native
processes (`test_rolling_upgrade.py`).

## Input variants and command times

Of 112 variants of the four role files and 228 of telemetry files (CSV and smartctl JSON), none was
silently misread; each rejection names its cause. On a local cluster with 12 disks, the commands that
only query take 15 to 26 ms, or at most 43 ms with TLS, and `cluster up` takes 1.2 s (measured,
medians of five runs; `cluster up` once).
