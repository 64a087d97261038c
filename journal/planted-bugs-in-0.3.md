# Planted bugs that the tests of 0.3 missed

**Found by** a model that ran `check_planted_bugs.py` on 024b7cb, for the first time since release 0.2. All 79 substitutions
applied and compiled. With 1,000 seeds, 71 were caught. No bug of the product was found.

| Missed bug | Cause | Now caught by |
|---|---|---|
| `stale_controller_ignores_removal_fence` | The test could not fail: the outdated controller waited for the start of its timeline, and never sent the transition. | The same test. Its set-up, and that of its sibling, start the timeline first. |
| `reservations_share_free_space` | None of the 30 seeds showed the race, probably because two of the four requests first wait for a creation. | Four concurrent reservations of existing volumes |
| `rollback_check_ignores_timeline`, `disk_serves_volume_of_another_history` | Their tests pass without the rule, presumably through rules that were added since. | `ForeignHistoryTest` |
| `device_fault_marks_block_corrupt` | The same | An existing unit test of the store |
| `unwritten_block_ignores_next`, `synchronization_without_quorum` | No seed up to 1,000; the former limit of 20,000 was not tried. | Existing cases of `QuorumTest` |
| `read_ignores_next` | The same. The script reported a catch, but for a timeout at 0.3 s, which [the unchanged product has too](bugs/journal-7-write-timeout-in-burst.md). | The same. The script ignores that timeout. |

## Rules of format 3

The list had almost none of them. 24 substitutions now cover ballots, rejoins, continuity, read-back, reversion, former holders and the sole survivor.
The tests of those areas caught 17. The other seven, all in ballots, were not tried with random seeds, and each has a new test:

| Missed rule | Test |
|---|---|
| A promise waits for a lower ballot, and for a fenced write, that is being stored | `BallotRaceTest` |
| Two replicas never use one ballot | `BallotRaceTest` |
| The proposal is compared with the answers to the promises | `BallotRaceTest` |
| A ballot is no copy of a lower version, for a read and for an agreement | `BallotRaceTest`, `QuorumTest` |
| The proposal includes a version that two of `next` hold | `QuorumTest` |

## The complete run on 5d611c8

The script reported all 103 as caught, but one catch was a read's timeout at 0.3 s: none of 1,000 seeds showed a wrong answer for
`former_writer_not_fenced`, which seed 10 had shown on 024b7cb. Clients now look for a fence before they send a write, which
probably hides the replica's check. Two cases of `ReplicaRulesTest` fail with that bug, and the list now names one. The random
simulation has not regained this coverage.
