# A client leased all free space (tenants-8)

**Found by** an independent tester (a model) of tenants and roles.

**Symptom.** A client with one volume of 1 MiB repeated `lease_space` with ever new versions. On empty disks, another tenant's writes got `ENOSPC`.

**Cause.** The key of a lease had the version, which the sender chooses, and nothing bounded the number of keys.

**Fix.** A restricted certificate may have 1,024 leased blocks on a disk that no write has consumed, twice what it can have in flight. Further leases get a retry hint.
A key for each block was the other option. It bounds the leases only by the size of a thin volume, and multiplies the reservations that each write searches.

**Test.** `test_leases_of_one_certificate_are_bounded`.

**Cost.** A library client whose writes another member refuses can wait up to 2 s for its unused leases to expire.
