# iSCSI and NVMe/TCP through the kernel's targets

## The problem

VMware and Windows hosts have no NBD client. LIO and nvmet worked on an attachment by hand, but on one machine only.

## Options

| Question | Options | Choice |
|---|---|---|
| Which target | Our own; tgt on nbdfuse, whose conformance run took ten minutes; the kernel's | The kernel's |
| How to configure it | targetcli saves and restores all targets at once, and Debian 12 has no nvmetcli. | One script on configfs |
| Two active targets | Need a shared volume, which takes no sectors, and shared reservations | One active target |
| Who is active | keepalived or Pacemaker elect separately from the cluster, so the address and the ownership can end on different machines. | The volume's owner |

A standby is only a unit that keeps failing. Its refused claim is the existing request that displaces an owner after 60 s, so failover added no protocol rule.

An attachment used to become the owner at its first write. Two idle machines would then both take the address, hence `attach --own`. Reading and
rewriting sector 0 would do the same without new code, but each attempt of a standby would create a device, which udev and LVM scan.

The order of the steps matters. The address comes after the volume and goes first, because an initiator repeats a request that gets no answer, and
fails one that gets "no such target".

LIO keeps reservations in one machine's memory. After a failover, a host that its peers had excluded could write again, so a floating target refuses them.

## What failed

- Two units that started together both tried to mount configfs, and one failed.
- The reservation tests of `iscsi-test-cu` log in under a second name, which `INITIATORS` must list.
- libvirt 9.0 boots a guest from the printed XML with TLS, but passes no `reconnect-delay` to qemu. No later version was available.
