# A printed command ran a tenant's shell code, and lacked its options (tenants-5, tenants-11)

**Found by** an independent tester (a model) of tenants and roles.

**Symptom.** A provisioner's `volume import` was refused, but left a partial volume. The command that `volume show` printed to complete it had the tenant's file name unquoted.
That command also omitted `--size`, `--shared` and `--reserve`, so it completed another kind of volume.

**Cause.** `create_volume` stored a transfer for any role, although only an operator can continue one. Commands were built by concatenation.

**Fix.** A creation with a transfer needs the right to begin one. `import`, `backup restore` and `mirror start` quote their paths, and `import` records its options.

**Tests.** `test_refused_import_of_a_provisioner_stores_no_command` and `test_printed_import_command_quotes_its_path_and_keeps_its_options`.

**Cost.** None. A command that 0.4 has stored is still printed as it is, because nothing records who sent it.
