# `disk show` does not name the undrain that overrules a pushed score (risk-1)

- **Found by** a model, on release 0.2. Another reproduced it on commit 5dd44c1.
- **Symptom.** After `disk set-risk ID 1`, `disk undrain ID` and `disk set-risk ID 0.95`, the disk correctly stays `active`. But `disk show` prints
  `external score 0.95 (drains at 0.50)`, and the check `risk_overruled` does not name the disk.
- **Cause.** That text and that check ignore `acknowledged_external_risk`.
- **Fix.** Both name the `undrain`.
- **Test.** `DiskRiskTest.OverruledExternalScoreNamesTheUndrain`.
