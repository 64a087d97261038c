# A permit outlived its client's share (ci-4)

- **Found by** `ClientShareTest` under AddressSanitizer, which shows it.
- **Symptom.** A shard that stopped with a restricted client's request in progress used freed memory.
- **Cause.** The RPC server destroys its requests after `DiskRequestRunner` has destroyed the shares.
- **Fix.** Each request holds a reference to its share.
- **Cost.** One reference count for each such request; not measured.
