# Rebuilding the map from the disks

## Problem

In 0.1.2, controllers restored from old images refused to serve only until their revision had passed
the disks', about 30 s. Servers then freed every extent that the old map did not name. Recovery from
a backup guessed at everything that had changed since, and served zeros or another volume's data
after ordinary mistakes. This replaces the rule in `map-reconciliation.md`.

## Recognizing a rollback

| Option | Verdict |
|---|---|
| Compare revisions or epochs | Both catch up |
| A hash of the whole history | A disk's revision can be months old, and the map cannot keep a hash for each |
| A new timeline at each election | A follower can commit first, and a restored leader can stay in office |
| A new timeline before each controller's first commit after a load | Chosen: one key for each start |

Two cases needed more, and the seeded test found the second in 2 of its first 40 seeds:

- Controllers that resume from a memory image load nothing. Running servers expose them at once, and
  a second without any heartbeat starts a timeline. No test resumes a process from an image.
- etcd goes back by a few revisions under running controllers. One of them notices, its commits fill
  the gap, and another one's watch continues in the wrong history. Each leader record now comes with
  its writer's position, and a conflict that the cache cannot explain makes it load again. In seed 205
  a watch missed only the record of the rollback, so the position includes that record's revision.

Recognition takes a heartbeat. Once deleted volumes stayed in a trash, 3 of 40 seeds opened one by its
reused name in that time, and running servers served it. A controller therefore opens no volume until
most disks, or all that report within 1.5 s, have confirmed its history.

## What the disks store

| Option | Verdict |
|---|---|
| Every disk record on every disk | 3.6 MB for each of 12,000 disks, and 43 GB to read in a recovery (calculated) |
| One byte of state for each disk | No server name for a missing disk, so neither a useful message nor the rule of two servers |
| Each disk record on a group of 32 to 64 disks | Chosen |
| A write waits until its extent's entry is durable | One more journal commit on the failover path. Rejected, because data without an entry still makes its disk a member. |

Purges are recorded by creation id, not by volume id, because a rolled-back map issues ids again.

## Confirming an extent

Wrong guesses, both found on paper:

- "The highest epoch wins." A rolled-back map can raise the epoch on one disk that missed the real
  moves. So a holder is excluded only by a later entry on a member of its own `current`.
- "A member that has no record proves that the others are outdated." After a cutover, the source can
  have erased its record while the three real members have not stored theirs.

A copy set with too few holders is filled with removed disks. Two empty working disks would
synchronize with each other once the only holder had been offline for 10 s.

`ExtentEvidenceTest` checks the rule against 100 random histories of 60 steps, with every subset of
seven disks missing. It is not in the Spin model.

## What the first tests missed

Their disks all opened within 200 ms, and so registered in one batch. With hard disks, a shard's first
batch waited for the recovery, its second batch for the first, and the recovery for the second. Batches
now overlap.

## Duration in release 0.2

`bench/map/run.py --phases recovery`, three runs with 600 fake servers on a saturated machine of 8 cores: with 3.73 million extents on 12,000 disks, every
server had the map after 88 s (86 to 97), and a controller needed up to 1.9 GiB.
