# Setting up, maintaining and re-keying a fleet

Run as a new user would, the installation took eight manual steps on each server. A failed disk had no
serial number. The only way to avoid a repair during a reboot was to raise the grace period of the whole
cluster, and to remember to lower it. A leaked key needed a new authority and a restart of everything.

## Setup

| Option | Verdict |
|---|---|
| A join token, with which a server asks a controller for a certificate | Rejected: the authority's key would be on the cluster, and the first controllers need another way |
| One bundle file for each machine, made from an inventory | Chosen. It needs no running cluster, and any tool that copies a file can deliver it. |
| Discovery at every start of a server | Rejected: a drive inserted for another purpose would be formatted without anybody's order. It runs at the first setup, and in `disk add --discover`. |
| Listing the discovered drives in `storage.toml` | Rejected: each replacement would edit the file. They go into the list that `disk add` already kept. |
| Choosing the etcd machines automatically | Rejected: a new first row of the inventory would change the members |

Preparing 600 machines (607 credentials) took 4.2 s (measured once, on a busy machine).

Of 101 variants of two inventories, 59 gave the same result, 40 were refused with their row or cause, and
in two a numeric rack was spelled `1.0` or with an exponent in every row, which changes only its name.

The package was installed in an emulated guest with systemd, udev and NVMe, SCSI and virtio drives. Setup,
discovery from within the unit's sandbox, a renewal and a revocation worked. The serial numbers and the
NVMe slot were right, and drives with ext4 and swap were left alone. qemu has no SCSI enclosure, so that
slot is tested only against a sysfs tree written from the kernel's layout.

A trial with DNS names in the inventory found two faults. etcd refuses to bind a name, so `evac run` now
resolves it. `maintenance check --host IP` said "safe, 0 disks" for a server that was registered by name.

## Maintenance

The first idea was a longer grace period for each disk. But the absence balance would still grow, so three
reboots in one window would make the disks count as flapping, and be repaired after their return. Time
offline in a window therefore does not count at all. The price is that a forgotten window delays the repair
by its length plus the grace period.

Checking only the present extents is not enough for two windows: until the servers stop, placement can
put two copies on them. Keeping disks under maintenance out of placement would add a state to every
move. Allowing concurrent windows only within one rack needs nothing new, and in a loaded cluster two
servers of different racks nearly always share an extent anyway.

## Revocation

| Option | Verdict |
|---|---|
| An X.509 revocation list, signed by the authority | Rejected: it ends no established connection, needs the authority's key for each revocation, and stops the cluster when it expires |
| Revoking by name and time | Rejected: a certificate that is issued in the same second, or on a slow clock, would be revoked too |
| The certificate's fingerprint | Rejected: anybody can turn an ECDSA signature into another valid one, and so change the fingerprint |
| Serial numbers in the map, polled by the servers | Chosen |
| A check in each read of a stream | Rejected: an idle connection would keep its volume. The registry shuts the socket down instead, which costs nothing on the data path. |
| A long poll | Rejected: its keepalives would add ten frames a second for each server and controller |
| A file of revocations on each server | Not needed: without a controller a restarted server can serve nothing, so it waits for the list before it accepts a handshake. Controllers keep the file. |

On a local cluster of 12 servers and 2 gateways, `evac certificates revoke` took 0.15 to 0.34 s (measured,
five runs, on a busy machine).

The rotation test restarts four machines three times under recorded load; three of them also run etcd and a
controller. In three runs at a load average near 70 on 32 cores, no request failed, and the longest write
took 0.81, 1.06 and 0.92 s. Its clients are stopped while the gateways restart.

## A controller at a new address

In 0.1.2, it became the leader and marked every disk offline. That case had since been cured by the rule
that a leader who misses most disks steps down. It still failed when three of four servers knew the new
address: the leader missed a minority, and marked the fourth server offline. A controller now also counts as
isolated while a shard that the map records as online has never contacted it. Letting servers learn the
controllers from the map would remove the rolling restart, but not the edit of each client's file; a DNS name
removes both.
