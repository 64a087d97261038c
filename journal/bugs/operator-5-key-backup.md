# A key backup taken after `key rotate` lacked the new key

- **Found by** an independent tester (a model) of the operator's commands.
- **Symptom.** `evac key rotate && cp cluster-keys backup` copied a file without the new key. Restored, it opened no disk.
- **Cause.** The command returned once three machines held the key. The others learned it up to 2 s later, and
  nothing told the operator which machines those were.
- **Fix.** Each server reports the keys that its file holds, and each controller its own. The command asks every
  controller, waits for all running processes, names the others, and fails if a running one cannot store the key.
- **Cost.** The command waits for one more exchange. It is refused below format 3, whose processes do not report.
- **Tests.** The first two of `tests/integration/test_key_rotation.py`.
