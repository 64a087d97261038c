# A full system disk made healthy disks fail

- **Found by** an independent tester (a model) of faults of the host.
- **Symptom.** Disks became `failed` when their thread registered again, and `map reconcile` waited for them.
- **Cause.** Each opening rewrote a file in the data directory, and its error counted as that of the drive.
- **Fix.** A current file is not rewritten. An error of the data directory has a code after which the opening is
  repeated.
- **Test.** `AddedDisksTest`.
- **Cost.** A disk without a current file stays offline until the directory is writable.
