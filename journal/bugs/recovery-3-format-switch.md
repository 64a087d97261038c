# The upgrade switched the format under an idle gateway

- **Found by** an independent tester (a model) of backup, restore and upgrade.
- **Symptom.** Three seconds after the last storage server was upgraded, the cluster switched its format. An idle
  gateway of 0.1 then answered its open connections with EPERM.
- **Cause.** The leader inferred from the open connections that no older program ran. An idle client reconnects only
  when it has a request, and the upgrade itself had closed its connections.
- **Fix.** Only `evac upgrade finish` switches. The former conditions remain as reasons to refuse it, and the refusal
  names the server. Clusters of formats 1 and 2 both go to format 3 in that one step.
- **Rejected.** Serving older clients after the switch: the other fixes of format 3 need fields that they do not send.
- **Cost.** One more step in the runbook. Until it is run, the cluster lacks the safeguards of format 3, which
  `mixed_versions` says. An operator who runs it before upgrading an idle client still cuts that client off.
- **Tests.** `test_idle_gateway_of_an_earlier_release_keeps_serving` and `test_finish_names_what_prevents_the_switch`
  in `tests/integration/test_rolling_upgrade.py`.
