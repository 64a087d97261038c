# Five etcd members

## Problem

With three members, a power loss from which one did not return served nothing until an operator created `force-start`. The two survivors
cannot start by themselves: a commit can be on the absent member and on one survivor whose disk is old. At 600 servers, some machine often stays off.

## Options

| Option | Verdict |
|---|---|
| Start two of three after a timeout | Rejected: it rolls the map back in the case above |
| Let the storage servers vouch for the survivors' revision | Rejected after an enumeration of five racks with one absent and one old machine: with up to two racks as witnesses, a commit can be on those two machines alone. Three witnesses would be a second consensus. |
| **Five members in five racks** | A commit is on three disks, so any four include an intact one. The same enumeration finds no loss. |

The rule of [the launcher](etcd-launcher.md) needed no change for the logs: at most a quorum lacks a commit, and the lowest of those never starts.
Four things that three members never meet did.

## Two rejoins at once

Each restart removes its member and adds a new one. Two at once would leave three voters with a quorum of two, and a commit on two disks.
etcd has no conditional removal.

| Option | Verdict |
|---|---|
| `--strict-reconfig-check` | It permits the removal of an unreachable member, and checks before the proposal, not at its application |
| A key or a lease as a lock | Refused under `NOSPACE`; and a removal that outlives the lease still applies |
| Add the new id before removing the old one | Six voters need four, and only three run after a power loss |
| **Mark the member with a fixed peer URL** | etcd refuses a duplicate URL when it applies the change, so one member is marked until it is removed. A late removal names an id that is gone. |

A launcher removes only a marked member, and not from four voters. Anyone can complete the step of a killed launcher, so the lock has no timeout; the
5 s before a launcher does so only avoid that two undo each other's work. A first design let the marked member add its own URL again while the mark
stood. On paper that could reach six voters, so the mark keeps the member's address in a second URL.

**Wrong guess:** that two added members could start together. Both bound their peer ports, asked each other for their versions, and had not started after
60 s. They now start in URL order.

## Lost votes

An old disk also forgets a vote. With three members, the member that is left out is always one of those that could repeat the election. With five, it can be
the one other voter of term T, with the lowest log. The other three could then elect a second leader in T. So a member leaves out only a peer whose term is not higher.
This was found on paper. It makes four members wait if the power fails during an election of the absent one, whose request has reached only a lagging member.
Three members keep the former rule, because the new one could make all three wait.

## Growth

A new member adds itself like a rejoining one, once all three run, because four voters need three. Until then, two configured members are empty and no voters.
Leaving out one of those would let an old and a lagging member of the three start. A launcher cannot read the membership from a compacted log, so it records
in a file that it has joined five voters, and leaves out an empty member only with that file, or if three are empty.

A repeated test found that both new members could add themselves while one of the three was removed, which left two running members of four voters. Starting an
added member without a quorum would end that, but an old member can meanwhile have left it out. So only one launcher joins two voters.
In another run, the fifth member added itself while the fourth started with a list of four, which made that etcd exit. A new member now waits for one that has not started.
If one of the three fails in the second between a fourth voter's addition and its start, it needs `force-start`.

## Tests

`StartRulesTest` searches the two decision functions themselves, in place of a Spin model: all assignments of four logs to the members with every set of
stopped ones, and all interleavings of two rejoins with kills, up to five new ids. It does not model Raft, or a report that becomes outdated.
`FiveMemberTest` and `GrowthTest` run real members.

The probes between launchers are at version 2, and the cases for launchers without a cluster id or a bootstrap token are deleted.
