# Reconnect forgets changed read (closes-4, open)

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** Wrong answer. After qemu's automatic reconnect, a delayed write's change of a block that it had read goes unnoticed.
- **Cause, by reading.** The read log ends with its session.
- **Fix.** Not attempted.
- **Test.** `tests/known_bugs/scripts/reconnect_forgets_changed_read.py` is expected to fail.
