# `key rotate` failed when its controller paused

**Found by** a tester (a model), on real processes.

**Symptom.** The controller that had created the key paused after its answer. `key rotate` exited with status 1 after 30 s, although two controllers and all servers ran.

**Cause.** Only that controller held the key, and `create_current_key` asked for another only if a current key outranked it.

**Fix.** If the answering controller still lacks the key after 10 s, the command asks for one of a higher generation, which outranks the first when that returns.

**Test.** `test_key_that_only_a_paused_controller_holds_is_superseded` in `tests/integration/test_key_rotation.py`.

**Cost.** The key files keep the superseded key, which no disk uses.
