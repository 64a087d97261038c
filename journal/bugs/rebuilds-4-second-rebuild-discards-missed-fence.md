# A second rebuild discarded a fence that the first had missed

**Found by** an independent tester (a model) of map rebuilds.

**How it showed.** Two rebuilds with `--allow-incomplete` missed the servers that stored a fence. After their return and
`evac map reconcile`, the fenced owner wrote.

**Cause.** A volume's record noted only the revisions that the latest rebuild could have missed.

**Fix.** It keeps those of earlier rebuilds too, until a rebuild has every disk. A reconciliation merges the latest copy for each.

**Rejected on paper.** One range from the first rebuild's revision to the second one's base. Outdated copies from between the rebuilds
would count as missed changes.

**Test.** `MissedNameTest.RenameThatTwoRebuildsHaveMissedIsTakenIn`, which failed without the fix.

**Cost.** A tagged field in the volume's record, with one element for each further incomplete rebuild.
