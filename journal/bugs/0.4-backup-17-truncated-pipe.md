# The import of a truncated pipe exited 0 (A4, backup-17)

**Found by** an independent tester (a model) and an audit of the journal (by a model).

**Symptom.** Without `--size`, a producer that died left a complete, truncated volume. With it, up to 64 KiB could be missing.

**Cause.** The end of a pipe says nothing about its producer, and the length was compared after rounding.

**Fix.** A pipe needs `--size`, and must deliver exactly that. Only the volume's size is rounded. The code that grew the volume is gone.

**Test.** `test_pipe_must_deliver_exactly_its_size`.

**Cost.** A stream of unknown length must go to a file first.
