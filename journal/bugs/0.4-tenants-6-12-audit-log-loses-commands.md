# The audit log lost operators' commands (tenants-6, tenants-12)

**Found by** an independent tester (a model) of tenants and roles.

**Symptom.** 21,000 failing deletions of a provisioner displaced every command of the operators. Of an operator's `hold`, `release`, `hold` and `release` within a minute,
only the first two were recorded.

**Cause.** The class of a record followed its method alone, and each class dropped its oldest record. Equal accesses are merged, and holds were accesses.

**Fix.** The key of a tenant's record ends with a hash of its certificate name. While such records are over half of a full class, the name with the most loses its oldest.
Once the queue in memory is half full, each tenant can add only 200 more records to it. A hold that the command line sends, which has an invocation id, is a command.

A third class for provisioners was the other option. Controllers of 0.4.0 would not list it, and one tenant could still displace another's records.

**Tests.** `AuditLogTest.TenantDisplacesOnlyItsOwnRecords`, `test_each_hold_and_release_is_recorded`.

**Cost.** A controller of 0.4.0 still drops the oldest record. The holds of `backup create` now wait for the commit of their records.
