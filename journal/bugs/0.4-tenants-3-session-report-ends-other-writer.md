# A session report ended another tenant's writer, or exhausted a controller (tenants-3, tenants-4)

**Found by** an independent tester (a model) of tenants and roles.

**Symptom.** A `reader` learned a gateway's instance id from its own volume's record, and reported that this instance had no sessions. Another tenant's running writer then lost its
volume. Reports with ever new ids grew a controller to over 1 GiB.

**Cause.** `SessionTable` keyed reports by an id that the sender chooses, and kept any number of them.

**Fix.** The key has the role and name of a restricted certificate. A writer's presence comes only from a gateway, an operator or the owner's own `client` certificate.
Each restricted certificate may have 131,072 reports and sessions.

Recording the sender's name with the writer was the other option. The claims of 0.4 lack that name, so the rule above would have been needed beside it.
One report for each connection would not bound a certificate, which can open any number of them.

**Tests.** `SessionReportTest`.

**Cost.** None in format or speed. Clients that share one certificate beyond the bound send no reports, so their volumes' owners can time out.
