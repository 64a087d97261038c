# Import and export

## The problem

128 MiB took 90 s through a pipe into `nbdcopy -`, and 2.1 s from a file: nbdcopy writes a stream one request at a time. A pipe is how `rbd export`
is used. A copy of a running volume exited 0 and was unusable in three of three tries.

## Import

One thread reads in order, and 32 chunks of 2 MiB are written at once, so a pipe and a file take the same path. A file also skips its holes.

| A pipe of unknown length | Verdict |
|---|---|
| Require `--size` | The obvious command would fail. |
| Spool it to a file | Needs the image's size in local space. |
| Create a large volume, and shrink it at the end | A rebuild of the map takes the largest size that any disk records, so sizes must never fall. |
| **Grow it in steps of up to 128 MiB** | Chosen. It costs 256 MiB of memory, and one commit and audit record for each step. |

With a constant step, no write started before 128 MiB were read: on `nearline` disks that image took 2.1 to 2.6 s, against 1.5 to 1.6 s from a file
or with `--size`. The steps now double from 16 MiB, which takes 1.6 to 1.9 s against 1.4 to 1.5 s.

A repeated import purges the partial volume, where a repeated clone reuses it: the earlier image can be larger, and a new volume needs no zeroing.
With `--size`, a short pipe is an error and not padded, because the end of input is all that a dead producer leaves.

## Export

Always taking a snapshot would need an operator, and is refused for reserved and shared volumes. So only a volume with an owner gets one. Without an owner,
every writer must claim the volume, which its record shows afterwards. A shared volume's record shows nothing, and polling its connections would miss a
short one, so it is read twice.

The newest snapshot never expires. An export's snapshot would have taken that place, let an overdue one expire, and then been deleted itself, so the
export holds the former one meanwhile.
