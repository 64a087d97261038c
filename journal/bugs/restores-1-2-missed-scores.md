# A merged command overruled a later score, and a merged score kept its drain (restores-1, restores-2)

- **Found by** an independent tester (a model) of [the fix of lineage-4](lineage-4-rebuild-discards-drain.md), which caused both.
- **Symptoms.** A missed `undrain` cancelled the drain of a later, equal score. A missed withdrawal of a score left the disk drained.
- **Cause.** The merge compared the scores instead of their revisions, and ignored that a low score cancels its drain.
- **Fix.** A missed `undrain` overrules only the push that it saw. A merged lower score cancels a drain that only the former score caused.
- **Cost.** Any push since the rebuild outranks a missed `undrain`, so the disk can drain again (restores-3, open).
  `UndrainOverrulesARepeatedScore` is expected to fail. A fix needs a further revision, that of the latest low score, and was not tried.
- **Tests.** `MissedCommandTest.UndrainDoesNotOverruleALaterScore` and `WithdrawnScoreCancelsItsDrain`.
