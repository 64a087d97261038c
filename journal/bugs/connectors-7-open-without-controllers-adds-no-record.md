# A first open without controllers left no record of the host's cache (connectors-7)

- **Found by** an independent tester (a model) of the clients and connectors.
- **Symptom.** That of [closes-4](closes-4-reconnect-forgets-changed-read.md), if the gateway had no controller at qemu's first open.
- **Cause.** Only the controller's open added the record, and a reconnection without one counts as a first open. An open under etcd's `NOSPACE` had the same gap.
- **First fix, incomplete.** The gateway delivered the record once a controller answered. It was lost if the gateway ended first. That delivery remains
  for a name that is used again after a clean close, while the gateway's cached record still lists it.
- **Fix.** A writable open with a generation limit that no controller has committed is refused, unless the gateway's cached volume record shows that the map counts it
  as a reconnection, or that it can never write. Responses to session reports carry the records, so a running qemu still reconnects without controllers
  to every gateway that knows the volume. For that, hosts other than the owner get a record too.
- **Rejected.** A pending record in the gateway's state directory would not follow an address that moves to another machine. Accepting the open and delaying
  its reads has the same cost as the refusal, without a message.
- **Tests.** `GatewayRestartTest.OnlyTheFirstWritableOpenOfARunNeedsAController` and `ReconnectionIsRefusedAfterAFirstOpenWithoutControllers`.
- **Cost.** Two tagged fields in those responses. qemu cannot start with a writable export while its gateway has no controller for 10 s; printing its options already needed
  one. Under `NOSPACE`, qemu and a new attachment start only read-only; a tester of this fix showed that the owner's restarted qemu could write
  before, by sharing its gateway's writer (caches-3). The refusal is an expected failure of the first test.
