# The gateway disagreed with the NBD specification

**Found by** a model that compared the code with `proto.md`. Only the first point was shown on a running gateway.

| Point | Before | Now | Rejected |
|---|---|---|---|
| End of TLS | The socket closed without `close_notify`, so an OpenSSL 3 client got an unexpected EOF. | The alert follows `DISC` and `OPT_ABORT`. The record layer seals it itself, because OpenSSL no longer has the record numbers. | |
| `NO_HOLE` | Ignored, so a preallocated image could later get `ENOSPC` | The gateway writes zeros, in parts of 4 MiB. | Reserving space without data: reservations cover only whole volumes. |
| Temporary refusal | `ERR_SHUTDOWN`, after which a client must disconnect | `ERR_UNKNOWN` with `temporarily unavailable` | `ERR_POLICY` reads as a missing permission. NBD has no fitting reply, and libnbd shows this one as `ENOENT`. |
| Unaligned trim of a shared volume | `EINVAL`, but qemu sends such requests | It changes only whole blocks, which the specification permits. | Zeroing the partial blocks would undo other clients' writes. |
| Rejected requests | Not logged | Logged like failed ones | |
| Request size of an attachment | The driver's 128 KiB | 1 MiB, which is one run, through sysfs. The gain was not measured. | The driver has one block size, of at most a page, which sets the sector size too. 4 KiB would make existing XFS and partition tables unusable. |

The first draft of `NO_HOLE` returned the error of the failing part. After a takeover between two parts, that was `EPERM` for a request
that had partly taken effect. It now combines the parts like any other large write.
