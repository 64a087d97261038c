# No check named a controller that one server never contacts

**Found by** the developers, as a documented limit; an independent tester (a model) of the control plane reproduced it.

**Symptom.** A storage server whose configuration omitted a controller was reported nowhere.

**Cause.** The check of controllers used only the median of the servers' reports.

**Fix.** `controller_unreached` names each running controller with the servers that lack a working contact of that
name. It is `info`, because replacing a controller passes through this state while `status --wait` guards each restart.

**Test.** `test_controller_that_a_server_does_not_list_is_named`.

**Cost.** One pass over the servers' reports for each controller in `status`; not measured.
