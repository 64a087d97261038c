# The audit log miscounted commands

**Found by:** An independent tester (a model) of the fixes to access control and drains.

**Symptom.** With a slow etcd, 20 commands of two operators gave 34 and 37 records. Three backups within 10 s
gave one.

**Cause.** The log inferred retries from the hash of the request and the order of the records.

**Fix.** The requests of one run of the command line carry a random id, and only attempts with the same id
count as retries. Requests without an id keep the former rule.

**Tests.** `test_each_run_of_a_command_is_recorded`,
`test_hedged_request_is_recorded_once_around_another_command`.

**Cost.** 13 bytes in each request. A program that reuses an id has its equal requests within 10 s listed once;
the controllers' logs have each. Commands that go to a storage server have no id.
