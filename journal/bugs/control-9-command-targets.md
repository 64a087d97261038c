# `disk add` changed other files and servers, and settings were accepted for a lost map

- **Found by** an independent tester (a model) of the control plane.
- **Symptom.** `disk add --path PATH` destroyed a disk image named `PATH.new`. With `--server A` and the address of
  B, it formatted on B. While the map was lost, `settings set` and `evacuation pause` succeeded and were then
  undone, and `volume stats` listed nothing.
- **Cause.** A temporary file had a name that users also choose. The request carried no server name. The settings'
  transaction did not check that the map is the cluster's.
- **Fix.** Every temporary file, also that of `map backup`, ends in `.evac-incomplete.tmp`. The server compares its
  name. The three commands are refused until the map is reconciled. A change of the settings now also keeps their
  unknown fields.
- **Second cause.** A controller that had just started did not know yet that its empty map was lost. It now gives a
  retry hint for its first 1.5 s, unless the map has a disk.
- **Rejected.** `O_TMPFILE`, which some file systems lack, and a random name, which would leave a whole disk file
  behind after each crash.
- **Tests.** `tests/integration/test_command_targets.py`.
