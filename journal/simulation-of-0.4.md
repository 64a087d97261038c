# Seeds and planted bugs of release 0.4

## 35,600 new seeds

The target was 100,000. The host was shared, and the runs had only its idle time: 25,000 CPU seconds for 51 million requests. All figures are simulated.
The seeds ran while fixes landed: 9,600 on 25699225, which has the release's source, 7,450 on 60ca5822, 5,800 on e4489062, and 12,750 on seven other states.

| Seeds from | Count | A write exceeded 0.3 s | Also without long requests | Other failures |
|---|---|---|---|---|
| 30,000,000 | 14,600 | 37 | 4 | 2 |
| 520,000,016 and 530,000,000: write log | 10,200 | 94 | 8 | 3 |
| 780,000,000: flash | 7,200 | 46 | 2 | 8 |
| 1,030,000,000: long outages | 1,200 | 4 | 0 | 0 |
| 1,530,000,000 and 1,780,000,000: both | 2,400 | 31 | 6 | 1 |

No run lost an acknowledged write or gave a wrong answer. The 9,600 runs of the final source had only the [timeouts at 0.3 s](bugs/journal-7-write-timeout-in-burst.md).
Three such traces were read; in two the disks were busy throughout. A seed reproduces only on its commit.

| Seeds | Failure | Cause | State |
|---|---|---|---|
| 1780011105 | No recovery | [A copy link idled after a pause.](bugs/seed-1780011105-copies-idle-after-pause.md) | Fixed |
| 780001972 | A write exceeded 2 s. | [An exhausted ring](bugs/seed-780001972-exhausted-ring.md) | Fixed |
| 30004085 | No recovery | Reading a damaged journal and salvaging its disk took 29 s each, probably for one slow bad sector. | A salvage now reads it less often. The seed passes, but with another history. |
| 780008330 | No recovery | The only target of a drain had no room for the overwrites in progress, so clients moved its extents back again and again. | Open; `NearlyFullTargetTest` |
| 780022757 | A disk retained a version that no snapshot reads. | See below. | [Fixed later](bugs/0.4-A31-retained-version-is-never-freed.md) |
| 530017357, 530018951, 530027325, 780011519 | A request exceeded 2 s. | Four clients with three workers for each volume send long requests without a pause, to disks that may hold 8 frames. Writes took about 1 s on average. | Open |
| 30005619 | A read exceeded 0.3 s. | A burst, beside writes that timed out too | Open |
| 780000380, 780001983, 780003053 | No recovery | The scenario: a swap had turned a rack's last usable disk into an SSD, which the operator counted for volumes on hard disks. | The operator ignores such a disk. |
| 780007818 | Two copies of a write | The checker: the test had rolled back a ring, and a power loss interrupted the opening that replayed it. The next opening named no ring, and so was not exempt. | An opening after an interrupted one counts as bound to the server's rings. |

**The retained version** of 780022757 is explained only from the code. The reclaimer repeats an extent when its layers or its digest of retained versions change.
That digest includes logged frames, but a pass sees only committed records. If a snapshot is deleted between the destaging of a block and its commit, the pass misses the block,
and the commit changes no digest. The next write to the block, change of the volume's snapshots or restart frees it.

**Speed.** The profile is flat: no function of the harness takes 2%. Profile-guided optimization with ThinLTO saved about a seventh of the CPU time (24 seeds, one run), which does not pay for a build of each commit.

## 290 planted bugs

283 ran on 2d04b19e, and the others later, when they had been added. No bug of the product was found. Nine needed another test:

| Bug | Why it was missed | Now detected by |
|---|---|---|
| `shared_trim_ignores_filling_index` | Its test passes without the wait, presumably because floors keep up with the trims. | A new test that cuts the servers off from each other |
| `reads_await_catch_up_of_continuous_replica` | Its test's limit of 3 s holds without the rule. | A new test with a catch-up of over 30 s |
| `overtaken_write_is_always_repeated` | Its test had been renamed, so none ran. | That test |
| `claim_ignores_activation`, `succession_repeats`, `shared_writes_are_not_merged`, `cutover_without_read_back` | Their tests pass without the rule. | Other existing tests |
| `restarted_replica_is_verified` | No seed detected it in ten minutes; the search was stopped. | `WitnessTest` |
| `acknowledge_without_current` | The failed seed showed an unrelated delay. | `QuorumTest` |

**Method.** `check_planted_bugs.py` was not used for this run, because it compiles one bug at a time with `-O2`. Each changed file, or each user of a changed header, was
compiled alone with `-O0`, and linked ahead of the libraries with `--allow-multiple-definition`: about 9 CPU seconds, against 33 for its whole directory. The libraries need `-fsemantic-interposition`.
Otherwise they inline the original, and the bug has no effect. The script's tests, seeds and comparison with the unchanged program then applied.
