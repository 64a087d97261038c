# Snapshots failed beside a changing writer and a rolling restart (J57)

**Found by** the check of release 0.4, on real processes.

**Symptom.** On a volume that changed its writer every few seconds, `snapshot create` often failed after its 85 s.

**Cause.** An attempt needs a sweep of the present generation. The sweeper completed an outdated one first, retried after up to 8 s, and began the next one up to 500 ms later.

**Fix.** While a snapshot or transfer waits, an outdated sweep is abandoned, the next one starts at once, and retries take 100 ms. [The measurements](../awaited-moves.md#sweeps-beside-a-changing-writer).

**Test.** `ChangingWriterTest` fails without the fix.

**Not covered.** A snapshot still fails if no sweep fits between two changes of the writer, as when each server stops before the previous one has caught up.
