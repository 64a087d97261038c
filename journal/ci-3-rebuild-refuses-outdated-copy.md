# A rebuild refuses some harmless outdated copies (ci-3, open)

- **Found by** `ExtentEvidenceTest`, after commit d473fda.
- **Symptom.** An extent stays unconfirmed although at most two disks are missing.
- **Cause.** The rebuild merges no copy whose history it cannot relate to the latest entry.
- **Fix.** None. The rule stays, because it prevents a loss, and the refusal keeps the data.
- **Test.** That test marks refusals beside an outdated copy as an expected failure. Its other checks are unchanged.
