# Rebuilds that alternated between two histories freed one of them

**Found by** `SuccessiveRecoveryTest`, in one seed that an unrelated change had drawn anew. With the sequence of rebuilds fixed, about 40% of the seeds failed.

**Symptom.** An extent moves from `{1, 2, 3}` to `{3, 4, 5}`, and is written. The map is then rebuilt three times with `--allow-incomplete`: from 1, 2 and a new disk, which
gets the id 4 and joins the extent; from 3, 4 and 5; and from the first three again. When 3, 4 and 5 returned, they freed their copies, and the write read as zeros.

**Cause.** Their stored entry names disk 4, which was a holder of the map's entry. A reused id was recognized only if the disk had joined in the latest history of the stored entry. The second
rebuild had started a new one.

**Fix.** A disk of the stored entry counts as a holder only if an origin of the map's entry includes its join.

**Test.** `ReusedIdOfAnEarlierJoinFreesNoCopy`.

**Cost.** None, apart from more returning disks that ask for a reconciliation.

## A zeroing in an empty extent

One of about 150 seeds of that sequence still failed. Both histories had grown the volume. The later one only zeroed a block of the new extent, which leaves no version in a hole, and
the earlier one was then rebuilt, which gave it the higher epoch. A copy without data is no evidence of a divergence, so the block had the earlier history's data again.

| Option | Result |
|---|---|
| Count every empty copy of a rebuilt map as diverged | Rejected by reasoning. Extents that neither history has touched would become unconfirmed, and disks would have to keep and report empty copies. |
| Store a record for the first zeroing of any empty extent | Rejected by reasoning. The discard of `mkfs` would leave a record in each of up to a million extents of a thin volume. |
| Do that only under an entry with origins | Chosen. The copy then has data, and the existing rules keep it and find the two histories. |

**Tests.** `AlternatingRecoveryTest.ZeroingOfAnEmptyExtentSurvives*`, for a further rebuild and for disks that return to a serving map. The planted bug `zeroing_leaves_rebuilt_copy_empty` removes the fix.

**Cost.** After a rebuild or an accepted loss, one write and one trim record for each empty extent that a client zeroes.
