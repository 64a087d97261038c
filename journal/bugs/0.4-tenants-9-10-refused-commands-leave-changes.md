# A provisioner's refused commands left extents and snapshots (tenants-9, tenants-10)

**Found by** an independent tester (a model) of tenants and roles.

**Symptom.** Of 12 concurrent growths, the quota admitted one, but the map kept up to 184,320 extents for a quota of 16,384. A refused `volume revert` left a snapshot
that the provisioner could not delete.

**Cause.** Both made their changes before the check that refused them.

**Fix.** A provisioner's growth first commits its size under the quota, in the key `growth_charges/ID`. `volume revert` checks its certificate's role first.

Charging the extents as they are created needs no key, but concurrent growths would each take a part of the quota, and all fail. Deleting the extents after a refusal
would race with another growth of the volume.

**Tests.** `test_growths_that_the_quota_refuses_create_no_extents`, `test_refused_revert_takes_no_snapshot`.

**Cost.** One more commit for a provisioner's growth. Controllers of 0.4.0 ignore the charges.

## A refused growth kept its charge (tfix2-1)

The first fix kept the charge of a growth that failed later, because its extents remain. A tester of the fixes (a model) showed the cost: after a growth that lacked
space, 8 MiB of volumes exhausted a quota of 320 MiB, and no command showed or cleared that.

A failed growth now ends its charge. The key remembers its size, and the charges stay only once those sizes add up to four times the quota, which still bounds the extents.
The test is `test_growth_that_lacks_space_takes_nothing_from_the_quota`.
