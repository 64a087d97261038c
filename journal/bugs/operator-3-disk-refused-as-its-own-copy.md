# A disk at a new path was refused as a copy of itself

- **Found by** an independent tester (a model) of the operator's commands.
- **Symptom.** `disk add` refused a failed disk that had returned under another name, even as the last copy.
- **Cause.** The former path kept its claim on the disk for the life of the process.
- **Fix.** `disk add` takes the claim over if the map records the disk as failed and the server has closed it.
  Releasing the claim after every failed opening was rejected: at a start, a clone could then replace a damaged
  original.
- **Test.** `ReturningDiskTest.DeadDiskIsServedAgainAtAnotherPath`.
- **Cost.** The disk is still refused while a request to its former path hangs.
