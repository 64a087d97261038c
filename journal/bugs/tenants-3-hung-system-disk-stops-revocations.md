# A hung system disk stopped revocations

**Found by:** An independent tester (a model) of the fixes to access control and drains.

**Symptom.** A gateway whose data directory completed no writes enforced one more revocation, and served every
client that was revoked later.

**Cause.** The task that polls a controller waited for the file of revoked serials. Storage servers share it.

**Fix.** A separate task stores the serials, one at a time for each controller. The poll waits at most 500 ms
for it, enforces the serials and continues. The process still confirms only what is durable.

**Test.** `test_gateway_with_hung_data_directory_enforces_every_revocation`.

**Cost.** None known.
