# Tests did not notice metadata that fsck repaired

**Found by** a model that read the tests and their history.

**Symptom.** `evac fsck` is the final check of most tests. It stopped counting a repaired page as an error, and then
began to rewrite a page six times. A store that kept damaging its own journal would have passed.

**Fix.** The command is unchanged: it reports `metadata_pages_repaired`, and a repaired page leaves an operator nothing to do.
The simulation now requires that count to be 0 in its last check, after every block has been rewritten without faults.
`test_fsck_repairs_metadata_so_that_either_copy_can_be_lost` requires 0 in a second run.

**Not kept.** Requiring 0 in the first check too failed in 2 of 1,000 seeds. One had injected corruption. The other
had two rollbacks of one disk and two repaired pages; it was not traced.
