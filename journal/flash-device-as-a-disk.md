# A flash device is a disk without extents

## Problem

The write log needs an operator's view of its flash device: identity, encryption, key rotation, erasure, telemetry, fault injection, and
addition and removal under load. Data disks have all of these.

## Options

| Option | Verdict |
|---|---|
| A record type, registration and heartbeat of its own | It would repeat the opener, the registrar, the key follower, the eraser and the risk supervisor. Not built. |
| No record in the map, only a list in the heartbeat | A stopped server's device could not be listed, and nothing could refuse its removal. Not built. |
| A `DiskRecord` with `is_log_device` | Chosen. Every loop over the disks must then know whether it means capacity. |

Placement asks `Fleet::is_writable` everywhere, so one condition there keeps extents off the device. Eleven other places count
capacity, batches or service times. A flash device's service time would have lowered the median against which hard disks are slow.

## Decisions

- **The superblock decides the role.** The plan was to refuse a data disk at a flash path. But device names change between boots, and after
  a crash that refusal would have lost the log and one disk at once. Only `add` refuses now; a start logs a warning.
- **Removal waits for the ring.** The first rule was "no stream is listed". The stream of a dead disk stays listed, since the disk may
  return, so after any disk's death no flash device could have been removed. Only open disks count now.
- **The checks are `info`.** Without its flash device a server is slower but as safe, and `health` describes the data.
- **A clean stop is new.** Every role was crash-only. With a log, a killed server's disks depend on another device, so a planned stop
  should end that dependence. It gives up after 10 s, and a second signal ends the process at once.
