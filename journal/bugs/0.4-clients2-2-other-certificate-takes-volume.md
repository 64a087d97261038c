# A second certificate took a volume from its running owner (clients2-2)

**Found by** an independent tester (a model) of clients, from a lead of the tester of tenants.

**Symptom.** A second `client` of a volume read the writer's token from the volume's record, and named it as a predecessor in an export name. Its write succeeded,
and the owner's next one got `EPERM`, without a fence.

**Cause.** Tokens and activation ids authorize whoever presents them, and every response with a record disclosed them. From reading the code, the same ids let another
certificate release the writer, report a snapshot's boundary for it, or write to a secondary during a pull. Storage servers also sent the record with `get_table`.

**Fix.** `conceal_sessions` cuts the ids of other certificates to 16 bits in every record that a restricted role gets. `volume uri --successor-of` restores those that
match the source's export name, so the state machine is unchanged. Only storage servers get the record from storage servers.

| Option | Why not |
|---|---|
| Require the same certificate for a successor | Live migration between hosts with their own certificates is documented. |
| Put a secret into the export name, and its hash into the record | Running guests have export names without one. |
| Omit the ids | `volume uri` could neither check the source nor find its earlier predecessor, and `volume export` compares them. |

**Tests.** `test_tenant_isolation.py` calls every method of each restricted role, and searches the responses for the token. `SessionConcealmentTest`.

**Cost.** The command line of 0.4.0 refuses `--successor-of` across certificates. The ids that controllers of 0.4.0 have disclosed stay valid until their sessions end.
The token of an attachment from before 0.4 is a constant that cannot be concealed, so the controllers refuse it as a predecessor.

A tester of the fixes (a model) found that concealment broke `volume export` of an idle volume beside controllers of 0.4.0, because the command compares the last activation id
across responses (tfix2-6). That id now stays visible once its session has released the volume. The test is `test_activation_of_a_released_writer_is_not_concealed`.
