# A cached record had outdated fenced owners (connectors-3)

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** A connection that a fenced host had opened without controllers wrote after `unfence`. One that was opened after `unfence` got `EPERM`.
- **Cause.** The responses to reports did not update `fenced_owners`, and such an open can lack the name of its client.
- **Fix.** `SessionStatus` has the list. The claim keeps the one of its open, and is compared with it once the name is known.
- **Test.** `ClaimOrderTest.OpenWithoutControllersKnowsWhetherItsHostIsFenced`.
- **Cost.** One tagged wire field.
