# Why `evac map reconcile` can refuse

## Problem

A reconciliation derives the extent entries from the disks, where an extent without a copy looks like
one that was never written. It waits for every disk that is not `failed`. An operator who marked the
disks of three stopped servers as failed, to end that wait, got a cluster that served zeros for
acknowledged data, without an error. Commit `6b2c6a4` changed that. It records no other option, so
the comparison below was made afterward, on paper.

| Option | Verdict |
|---|---|
| Proceed and print a warning | Clients read zeros before anybody can react |
| Record the written extents in the backup | The next write outdates it |
| Refuse while any disk is failed | One dead disk would make the override routine |
| Refuse if the missing disks can hold all copies of an extent | Chosen |

Copies never share a server, so that takes failed disks on three servers. Disks that were added after
the backup have no record, and show only as extents with a single copy. `--accept-data-loss` exists
because the disks may really be destroyed. It is a request type of its own, so the wire format of the
existing one is unchanged.

`test_reconcile_refuses_while_all_copies_of_an_extent_are_missing` and
`MapRecoveryTest.ReconcilesWithoutUnrecordedDisksOnlyIfForced` cover the two cases.
