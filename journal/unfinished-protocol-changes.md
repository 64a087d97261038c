# Protocol changes that are in the history but not in the product

These changes were written side by side, and had not passed the full tests together. The product keeps the protocol of 0.3,
on format 4, until they have. The engine already keys data by its join, but no server passes it one.

| Commit | Contents | State |
|---|---|---|
| 1d6809e6; restore it by reverting 1a0ef2c2 | Reads of saved versions only, short sets, reserved versions and the refusal of small writes on shared volumes, two racks for each write set, the cutover's comparison of disk records, `disk fail --force`, "safe to pull", the confirmation of a restored map, bounds for revoked certificates, and the new Spin models | Tested only in parts |
| d691ebb7 | Synchronization without ballots, the join on servers, the replica's trust state | Needs the first row |
| e70b9098 | Writer sessions in client and controller, and the leader's sweep | Needs the first row, a Spin model, and the adaptation of the simulation and integration tests |
| bd55d875 | `BlockStore` divided by job | Not merged |

The commits of the last three rows are ancestors through a merge that takes none of their contents, so cherry-pick them.

The Spin search `ROLLBACKS=1 FAILURES=2 DISK_COUNT=5 TARGET_1=ADE` of the new model ended near the quick tier's memory limit,
without its expected counterexample.

What failed: four changes were stacked on the unmerged read rules, so none could be merged and tested before those were.
