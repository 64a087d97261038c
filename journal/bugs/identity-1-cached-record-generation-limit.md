# An open without controllers misjudged the generation limit (identity-1)

**Found by** an independent tester (a model) of volume identity and attachments.

**How it showed.** During a pause of the controllers, a qemu with an outdated cache reconnected and overwrote another
host's data. In another case, the only host that had ever written got `EPERM`.

**Cause.** Reports refreshed the generation and owner of the cached volume record, but not `former_owner` and
`preceding_generation`, on which the limit depends.

**Fix.** `SessionStatus` carries both. Controllers of earlier releases do not send them.

**Tests.** `GatewayChangeTest.CachedRecord...`.

**Cost.** Two tagged wire fields.
