# A client certificate listed the usage of a trashed namesake

**Found by** an independent tester (a model) of the clients and connectors, as a lead from reading.

**Symptom.** `list_volume_usage` gave a certificate for `scans` the used bytes of every earlier `scans` in the trash.

**Cause.** It checked the name in the record, which a trashed volume keeps.

**Fix.** A volume that holds no name is listed only to unrestricted certificates.

**Test.** `test_usage_of_a_trashed_namesake_is_not_listed`.

**Cost.** None.
