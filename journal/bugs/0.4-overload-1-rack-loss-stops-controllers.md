# A rack's loss stopped the controllers (overload-1, overload-2, overload-3)

**Found by** the [run on 495 servers](../scale-out.md#the-loss-of-a-rack). An independent tester (a model) reproduced it on one machine, with 2,000 disks,
three controllers on a part of one core, and 100 ms to etcd, and measured the options below.

**Symptom.** No disk was recorded as `offline` for 20 s, `status` got no answer, the controllers grew sixfold while etcd was idle, and writes failed after 30 s.

**Cause.** Four things fed each other.

1. A replacement that took over 100 ms went to all three controllers. Each chose another target, and committed the same page.
2. One changed page failed the 120 of its transaction.
3. Each waiting extent repeated its request every second, and nothing ended the earlier ones.
4. The requests waited in the main thread's ready queue, which has no bound, ahead of the ticks that record `offline` and of the commits that would have ended them.

**Fix.** The five rules in [Overload](../../docs/design/overload.md#replacements-after-a-racks-loss). Nothing changes on the wire or on disk.

| Each change alone, one run at 1,500 writes a second | Longest write (s) | MiB of a controller |
|---|---|---|
| None | 21 | 445 |
| Drop requests that have queued for 1 s | 25 | 431 |
| 16 urgent lanes of 16 pages | 26 | 443 |
| One condition for each page | 21 | 449 |
| One commit for each extent | 17 | 349 |
| Ticks and commits first | 16 | 322 |
| A bound with refusals | 15 to 19 | 80 |
| Clients repeat after 10 s | 5.1 | 119 |
| Clients hedge after 700 ms | 1.1; beside a drain 21 | 73; 422 |
| **The five rules** | 1.6; beside a drain 6.1 | 77; 136 |

Only a bound keeps the memory small, and only commits that do not conflict give short writes. Independent pages in the urgent lanes alone starved the leader's
large transactions: the drain made 1 cutover instead of 1,377. Replacing all extents of a server at once was not tried, because most of them are not written before it returns.

**A bug of the prototype.** An omitted page is reported as a success, so the cache no longer noticed a store of another history. With the simulated store extended to
omit pages, a commit to a rolled-back store repeated for ever, and each repetition raised its revision. `MapCache` now requires that every independent key has changed after the commit.

**Tests.** `ControllerOverloadTest`, `IndependentPageTest` and `FailedIndependentConditionOmitsOnlyItsChange`. The simulation has no CPU time, so it shows causes 1 to 3: with
commits of 150 ms, 90% of the writes after a rack's loss take up to 2.4 s without the fix, and 0.45 s with it.

**Cost.** A controller that answers pings but lacks etcd delays a write by 400 ms more. The totals of `status` count a cutover in the first transaction that
carries it, also in the rare case that another change of its extent then supersedes it.

**The reproduction still failed.** The figures above are the prototype's. With all other fixes of release 0.4's bugs, the same set-up gave these. The first three ran beside
six other clusters, and the last two alone. Alone, the plain case did not reach 1,500 writes a second before the fault, so this host may be slower than the prototype's.
Neither release 0.4 nor the prototype was run on it, and the renewals of incarnations and the new confirmation of changes were not ruled out as causes.

| Case | Failed writes | Longest write (s) | Longest gap of `status` (s) | Elections | MiB |
|---|---|---|---|---|---|
| The rack stays down | 0 | 23.4 | 35 | 0 | 83 |
| Beside a drain | 0 | 10.8 | 33 | 4 | 123 |
| The rack returns after 10 s | 0 | 18.6 | 9 | 5 | 238 |
| Beside a drain, alone | 0 | 21.3 | 30 | 2 | 150 |
| The rack returns, alone | 0 | 7.7 | 7 | 7 | 205 |

In one more run, beside a full test suite, a `volume create` of the set-up exited 1, because three servers had not stored it within 5 s. The case of overload-3 passes.

[Priorities and concurrent records](../controller-priorities.md) have since ended the elections. Most other methods still have no bound.
