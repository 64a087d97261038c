# A deeply nested manifest crashed the backup commands (tenants-17)

**Found by** an independent tester (a model) of tenants and hostile input.

**Symptom.** With 200,000 nested arrays in a manifest's `format`, `backup verify`, `list`, `restore` and `create` ended with `SIGSEGV`. So did `bench merge` with such a report.

**Cause.** The JSON library parses without recursion, but prints with it, and the error message printed the unsupported value.

**Fix.** `check_json_depth` refuses more than 32 levels before a manifest, a report, a bundle or the output of `smartctl` is parsed. It replaces the parser callbacks of the last two,
one of which dropped deep values silently. A callback was not used for the others, because that parser searches the enclosing array at the end of each object, and a report has many.

**Tests.** `JsonDepthTest`, `ReportTest.RefusesDeepNesting` and `test_damaged_chain_is_reported_and_never_restores[1-nest_manifest_format]`.

**Cost.** One more pass over the text.
