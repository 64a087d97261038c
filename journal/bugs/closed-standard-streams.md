# `volume attach` lost its lock without stdin, and accepted a read-only device

- **Found by** an independent tester (a model) of the clients, who saw each once.
- **Symptoms.** With stdin closed, the supervisor ran without its lock. A writable `attach` exited 0 and printed an existing read-only device.
- **Causes.** The lock file got descriptor 0, which the supervisor replaces. In any role, a file or socket could likewise get
  the number of a closed stderr, and then the log. The check of the device's mode had only one direction.
- **Fix.** `evac` first opens `/dev/null` for each closed standard stream. `attach` refuses either other mode, except that `--restart` keeps a read-only one.
- **Test.** `test_read_only_device_attached_without_stdin_keeps_its_lock_and_mode`.
