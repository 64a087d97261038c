# The time of a CI run

A run took 37 to 41 minutes. Most CPU time went into compiling the same headers and templates for each of about 550 files.
All figures are single measured runs on 32 cores that also ran other builds.

| Change | Result |
|---|---|
| One translation unit for each directory | `evac`, the library and all test programs: 37 CPU-minutes. Before, the jobs of only the first two summed to 51 minutes. |
| Generated unity files with relative paths, and `CCACHE_BASEDIR` | Not timed alone. CMake's own unity files have absolute paths. |
| clang-tidy on the unity files | 57 CPU-minutes, never cached |
| A second clang-tidy pass over each file, for missing includes and unused names | 51 CPU-minutes in every run, so it was replaced. It found a missing include at once. |
| That pass as `-fsyntax-only` through ccache | 50 CPU-minutes cold, 4 warm |
| 24 instead of 8 pytest workers, with the known bugs in the same pool | 687 cases in 382 s |

One unit (`server/replica`) compiles in 23 s at `-O0`, 34 s at `-Oz` and 50 s at `-O1`, so `-Oz` suits development.

A run with an almost empty cache took 1,594 s, which misses the target of 1,200 s. The steps `unit`, `asan` and `tsan` took
238, 603 and 177 s in series. Single shards dominate the last two: `simulation_harness_8` takes 222 s under ASan, and
`unit_engine_0` 170 s under TSan. Running those two steps concurrently is untried.

A later run on a machine without other work took 1,075 s. Since then, `tools/check_tidy.py` skips a unit whose source, with all includes and comments,
has passed before, and the engine's and the simulation's tests have 32 and 96 shards instead of 8 and 32.

## Fewer workers

With 24 workers the integration tests saturated 32 cores, and took 414 s. Two full runs then failed on one test each, one of them on a slower host that took 798 s.
Beside other builds, at a load of 270, four of 864 tests failed:

| Failure | Cause | Change |
|---|---|---|
| The earlier full run: `min_copies=1` beside one failed disk | [A late heartbeat](bugs/late-heartbeat-beside-a-failed-disk.md) | Fixed in the controller |
| `status` before an upgrade | The first version of that fix, in every run | Fixed in the controller |
| Another refusal than expected for a mirror's last snapshot | A transient hold was checked first | The lasting cause is now checked first |
| A kernel warning in a guest's output | The lockup detector of a starved guest | `nosoftlockup` |
| `disk add` to a guest never got its response | The starved guest's connections timed out | None |

With 16 workers the step passed in 512 s, beside six simulations. That full run took 1,768 s with mostly cold caches, so the targets of 1,200 s cold and 720 s warm are
missed. The steps run in series, and `test_targets.py` alone took 342 s in its emulated machine.
