# Untraced observations of releases 0.1 and 0.2 (journal-22)

**Found by** a model that read the journal. None was reproduced on 0.3, and none has a test that is expected to fail.

| Observation | State |
|---|---|
| A disk that failed every read counted [70,972 errors in 5 s](../fault-testing.md#findings-that-break-no-bound) | Such a disk now [stalls](evacuation-2-failing-disk-counts-as-copy.md). The count was not measured again. |
| `health` is `ok` beside damage that nobody has read | Open: only a read, a scrub or `fsck` finds it. |
| Rebalancing stopped at a restart of the controllers | Fixed in 0.1.1 |
| A firewalled server receives new extents until a move fails | [Open](../placement.md#left-open) |
| At 99% full, a drain blocks after 3 TB instead of 23 | [The limit of planned moves](../awaited-moves.md#waits-that-remain) |
| A client does not notice a stuck thread behind forwarding | [Open](../connection-limit.md#limits) |
| On a very small disk, a thin volume can take a new reservation's space | Open; `reservation_at_risk` reports it. |
| In one storm that was short of space, three extents stayed exposed although earlier moves could have served them | Not traced |
