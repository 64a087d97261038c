# A process of a new cluster got no revocation witnesses, or only one

**Found by** the CI: `test_processes_without_a_controller_learn_revocations_from_storage_servers` failed once, and then in three of six runs on an idle machine.

**How it showed.** A gateway and a server restarted within half a second of the first disks' registration, and then lost their only controller. In the CI, both logged an empty list of witnesses, and served no connection.
In two other runs, the gateway kept a revoked client's connection for 90 s. Those logs were not kept; the likely list had only the server that was cut off too.

**Cause.** The controller kept its list of witnesses for 500 ms, also when it had selected them before the servers had registered.

**Fix.** A list of fewer than three witnesses is selected again for each request.

**Test.** That test, which does not force the race. It passed 36 of 36 runs with the fix.
`RevocationWitnessesTest.AreCachedOnlyOnceThreeServersHaveRegistered` forces it: three servers register at one instant, with a request before each.
