# Own release refuses next write (closes-3, open)

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** False `EPERM`. For an owner's next connection after a clean release, if an idle connection had ended without `DISC`.
- **Cause, by reading.** That close marks the writer as failed, so its release raises the generation.
- **Fix.** Not attempted.
- **Test.** `tests/known_bugs/scripts/own_release_refuses_next_write.py` is expected to fail.
