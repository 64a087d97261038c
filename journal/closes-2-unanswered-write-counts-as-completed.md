# Unanswered write counts as completed (closes-2, open)

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** Wrong answer. A delayed write changes a block that its owner has since read through another gateway, if its connection sent `DISC` or its close was lost.
- **Cause, by reading.** A writer counts as completed although its peer has not received every reply.
- **Fix.** Not attempted.
- **Test.** `tests/known_bugs/scripts/unanswered_write_counts_as_completed.py` is expected to fail.
