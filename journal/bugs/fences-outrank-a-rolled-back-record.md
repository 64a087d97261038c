# A fence outranks the record of a rolled-back map

**Problem.** A [missed fence was dropped](rebuild-3-missed-fence-after-rollback.md) if a rolled-back map had rewritten the volume's record at a higher revision.
A copy with a lower revision could not be told from an outdated one whose fence had been lifted.

**Wrong guess.** The [stricter confirmation](../restored-etcd-waits-for-every-write-set.md) was expected to end this too. It does not: the fence of a small volume can be
on only two servers, and two may be absent.

| Option | Verdict |
|---|---|
| Unite the fences of all copies | A disk that missed an `unfence` would evict the present owner at every rebuild. |
| Store a timeline with each copy | A rebuilt map has lost the timelines that would order them. |
| **Record the revisions of the last fence and the last unfence** | Chosen. A fence that is later than every known unfence cannot have been lifted. |

Records of earlier formats have neither revision, so their fences follow the former rule. If the rolled-back map has itself unfenced an owner at a higher
revision, that later command wins, as for settings.

**Tests.** `RollbackTest.MissedFenceIsMergedAfterARolledBackMapHasRewrittenTheRecord`, which was an expected failure, and `OutdatedCopyDoesNotRestoreALiftedFence`.
