# A rebuild refused some harmless outdated copies (ci-3)

- **Found by** `ExtentEvidenceTest`, after commit d473fda.
- **Symptom.** An extent stayed unconfirmed although at most two disks were missing.
- **Cause.** The rebuild merges no copy whose history it cannot relate to the latest entry, and join epochs relate only some.
- **Fix.** The [member changes](recovery-28-missed-history-after-second-move.md) of the latest entry prove that a copy is outdated.
- **Test.** That test requires a confirmation again. It and `OutdatedCopyTest` also run with entries of format 2, which have no
  such proof and are still refused.
- **Cost.** None beyond that of the member changes.
