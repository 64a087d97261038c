# The remaining suspected losses and wrong answers of release 0.4 (J12, J18, J20, J21, J25, A7, A10)

**Found by** reviews of the journal and of the manual (models). The other rows of those reviews have records of their own.

## A delayed creation (J18)

`VolumeNameTest.DelayedCreationTakesEffectOnlyWhileItsConnectionIsOpen` pauses the controllers until a creation has timed out. If the sender has closed its connections, as the library does, no volume appears. If the close does not arrive, one does.

No protocol ends that. Whichever message commits the creation can be delayed until its sender has given up, and the controller cannot tell that from a prompt one. A deadline would need the two hosts' clocks to agree.
The late creation replaces no volume, and is the unknown outcome that the timeout has reported. It is now a [limit](../../docs/reference/limits.md#volumes).

## A delayed first write (J21)

The gateway probes the closed connection if the volume's latest activation is of the same client, and then drops the write (`DelayedFirstWriteOfAClosedConnectionRefusesNoSuccessor`).
An open by another host hid that activation. `DelayedFirstWriteAfterAThirdOpenOverwritesNothingOfTheSuccessor` showed it: the delayed write claimed the volume, and the successor was refused. It has written nothing that is lost, and cannot write from what it has read.

Probing after every foreign activation was rejected by reasoning. It would drop the write of a client that sends `DISC` without awaiting the reply, whenever `nbdinfo` has run meanwhile, and so trade a refusal for a dropped write. The record now keeps the ended activations of the last four clients, so the gateway probes whenever its own client has a later one.

## Cloned and translated hosts (J20)

`HostAddressTest.ControllerThatWasDownDistinguishesHostsWithTranslatedAddresses` already has the input: a host with the fenced owner's certificate and private address, another machine id and another translated address. That is both the successor
of a failed host, and the fenced host after a reinstallation. A controller that has seen neither can admit both or refuse both. Refusing stops the failover whenever the failed host also ran the controller that knew it.

Admitting gives no wrong answer. The owner's name only refuses requests, and `spec/ownership.pml` is safe without it: a fence makes every token ineligible, and a session never writes after another one has. It is now a [limit](../../docs/reference/limits.md#security).

## The cache of a drive (J12)

No real drive was available, so `EvictionPolicyTest` models one with an unreadable sector under a cached write. If any transfer evicts the oldest data, the read-back finds it. If only writes displace a write, it reports the block as intact.
That has the effect of [damage after the read-back](0.4-drains-1-damage-after-read-back.md): two intact copies until the next scrub.

| Not built | Why |
|---|---|
| More reads before the read-back | They evict nothing in the second model. |
| Writes to free slots instead | They would suit that model, but no amount suits every policy, and each would cost up to 512 MiB of writes. |
| A read with forced unit access, or `VERIFY`, through `SG_IO` | It is the only remedy that needs no assumption. It bypasses io_uring, partitions and the device mapper, and cannot be tested without a drive. |

## State that earlier releases have not recorded (A10, J24, J25)

Map backups of release 0.3 [are equal](../sessions-across-upgrade-and-migration.md#what-03-has-recorded-measured) whether or not a second program has outdated a guest's cache. So an upgrade must refuse every running guest that has written, or admit the outdated ones.
The audit proposed a confirmation for each such volume. The operator has no more evidence than the map, and the guest writes from that cache under 0.3 too, so the refusal would only make everybody restart all guests.
Likewise, [nothing identifies](../data-keyed-by-join.md) a discarded write on a disk that has rejoined under 0.1.

## iSCSI's `VERIFY` (A7)

The audit proposed to refuse the command. In Linux's `drivers/target/target_core_sbc.c`, `sbc_parse_cdb` gives `VERIFY` and `VERIFY_16` the handler `sbc_emulate_noop`, and checks only the range. It reads neither the byte-check bit nor any attribute of the device, as it does
for `UNMAP`. No request reaches the attachment, so no setting or change of evacstore can refuse or answer it. A target in user space could, and would be a new connector. `test_targets.py` keeps the expected failure.
