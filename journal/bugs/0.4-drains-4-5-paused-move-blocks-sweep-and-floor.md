# A paused move blocked snapshots and trims (drains-4, drains-5)

**Found by** an independent tester (a model), on real processes.

**Symptom.** `evacuation pause` interrupted a move. After the writer's crash, `snapshot create` failed after 85 s. On a shared volume, each trim took 15 s
once the index was a quarter full. `health` was `ok`.

**Cause.** A sweep and a version floor need an extent without a transition, and the leader left a paused one open. An offline flagged member of a paused drain was not
replaced for a sweep either. Each refused attempt to raise the floor also doubled its retry delay, up to ten minutes.

**Fix.** `is_extent_awaited` covers both waits. Such a move is cancelled in a pause, and otherwise copies at the priority of repairs, also if it only rebalances.
A disk tries no floor of a moving extent, and resets its delays when the pressure rises. [The options](../awaited-moves.md).

**Test.** The three tests of `PausedMoveTest` and `SaturatedClusterTest.DrainStopsYielding*` fail without the fix. Both scripts passed with it, and were removed.

**Cost.** A cancelled move repeats its copy after `resume`.
