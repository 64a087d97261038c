# The check of release 0.4.1

A model that had written none of the fixes ran these checks. Everything is **measured** on one virtual machine with 32 cores, whose load average was up to 220.
The results show correctness, and are no benchmark. [The check of 0.4](release-0.4-check.md) is the previous one.

## Finds

| Find | State |
|---|---|
| [A mirror got a tenth of its volume's limit](bugs/0.4-archive-10-backup-takes-half-of-limit.md) beside a busy writer, and fell behind. It was a regression since 0.4.0. | Fixed |
| [Concurrent tests of one cluster image reached each other](bugs/0.4-ci-clones-of-an-image.md). | Fixed in the tests |
| The test of a crashed 0.4.0 had usually finished its drain before the crash. | [Fixed](#data-of-earlier-releases) |
| The package's manual linked to the journal and the sources, which it lacks. | The installation replaces those links by their paths, and `test_package.py` checks the rest. |

## The testers' scripts

These scripts are not part of the repository. Each starts real processes, and shows one bug of 0.2, 0.3 or 0.4.0. They ran on 707e5747.

| Bugs | Scripts | Pass | Show an open bug | No result |
|---|---|---|---|---|
| Order of writes, discarded writes, write logs, crashes, rebuilds | 47 | 46 | 0 | 1 |
| Space, moves, ownership, operations | 84 | 81 | 3 | 0 |

## Data of earlier releases

| Release | The project's test, with a move in progress | Further check |
|---|---|---|
| 0.1.2 (896939c), 0.2.0 (9d38269), 0.3.0 (b08da44) | `test_cluster_images.py`, on images of a crash during a drain and a takeover. It asserts an active move before the upgrade. | The images do not record their commit, so each commit was built and wrote a new one. All three migrated, read back whole, finished their drains, and passed `fsck` before and after a further crash. |
| 0.4.0 (5fb9a57c) | `test_rolling_upgrade.py` builds that commit. One test replaces its processes during continuous drains, and one kills them all. | The second had no disk left to drain in five of six runs. It now pauses an open move, and logs writes before the crash. |

No process compares release numbers. Only the format versions decide, and they stay at 4.

## Commands of the README, and the package

In a fresh clone of 93659eb5, on a machine that had the Debian packages and a compiler cache, `./demo.sh` and `./package.sh` passed.
Unpacked outside the checkout, and with an empty environment, the package's `evac-demo` drained a disk under load and verified every block. Its systemd units were checked, but not started.

## The web page and the manual

- [The nine faults of the web page](bugs/0.4-dashboard-1-9-misleading-reports.md) were compared with their fixes and tests, and not repeated by hand. One part is a known issue: a slow added disk is not named.
- A tester's eleven errors of the manual are corrected. Those with a command on a local cluster were run again: a volume of 4 TiB, the drain of the first steps, `certificates issue`, and `backup verify` of a manifest.
  The first steps still name `disk-1`, which is a flash device in a cluster with `--flash-size`; they create none.
- Since 0.4.0, the product has gained no run of six or more duplicated lines, apart from lists of constants and declarations. Eight pairs of tests repeat six to nine lines of set-up.
