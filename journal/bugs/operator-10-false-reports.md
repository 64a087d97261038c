# A low `used_bytes`, a false `Erased` and a missing event (operator-10)

**Found by** an independent tester (a model) of the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `used_bytes` was too low while a server caught up | The member with the lowest id was asked | A member of every copy set is preferred, also by `volume list` and for the size of a move | `test_copy_that_catches_up_is_not_counted` |
| An erased compact disk's file kept its plaintext | A write frees the heap range of the former contents | Freed ranges are overwritten, also those that a kill left | `SimulatedFileTest.KeepsNoOverwrittenContents` |
| A disk that was dead at a start had no `failed` event | The registration changed only its record | It adds the event | `test_disk_that_is_dead_at_a_start_has_an_event` |

**Cost.** One more file write for each write of a compact disk; not measured. If no member of every copy set is available, an
outdated one is still counted. A registration that replaces 32 disks at once has room for only 31 of their events.
