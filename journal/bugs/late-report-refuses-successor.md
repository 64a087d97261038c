# The last report of a dead gateway refused its successor

**Found by** an independent tester (a model), in 5 of 5 runs.

**Symptom.** A gateway was cut off from the controllers for 0.6 s, and killed. Its client reopened the volume through another gateway, and every write got `EPERM`.

**Cause.** The kernel delivered the dead gateway's last report after the cut. It arrived during the challenge, and so withdrew it.

**Fix.** A report withdraws only the challenge that it names. A running writer learns that from the answer to a report, and reports again at once.

**Rejected.** Challenging again once the reporting connection has closed: the successor's open has been answered by then. Waiting for two regular reports takes 4 s, above the timeout of 3 s.

**Test.** `DelayedReportOfASilentGatewayRefusesNoSuccessor`.

**Cost.** One more report for each challenge.
