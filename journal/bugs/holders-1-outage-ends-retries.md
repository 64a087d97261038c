# An outage ended the retries of a refused write (holders-1)

- **Found by** a review of the client's code, and reproduced in a scripted simulation.
- **Symptom.** A write got `no_space`, lost its connections for 2 s, and then failed at its next refusal. Without the outage it
  is retried for 600 ms, and succeeds if a trim frees space meanwhile. The same code retries a corrupt block.
- **Cause.** The 600 ms began at the first such error, and included the outage.
- **Fix.** An outage counts as one retry. It does not reset the time, because alternating errors would then last until the I/O timeout.
- **Test.** `FullReplicaTest.OutageDoesNotShortenRetriesOfRefusedWrite` fails without the fix.
- **Cost.** Such an error can arrive later, by at most 12 retries between outages. CPU not measured. No format changes.
