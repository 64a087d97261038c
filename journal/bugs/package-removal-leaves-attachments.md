# Removing the package left attachments running

- **Found by** a model that compared the documents with the package's scripts.
- **Symptom.** From reading: the units `evacstore-attach@*` outlived the program that restarts and detaches their devices.
- **Cause.** `prerm` stopped only `evacstore@*`.
- **Fix.** It stops the attachments first, because a detachment needs the cluster.
- **Test.** `test_removal_stops_attachments_and_then_the_other_units` replaces `systemctl`. No removal under systemd was run.
