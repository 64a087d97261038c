# A large site confirmed a restored map without a possible write set

**Found by** an audit (a model) of the manual of release 0.4. `spec/confirmation.pml` already had the counterexample.

**Symptom.** From 50 servers on, restarted controllers did not wait for one rack and 2% of the servers. If only those had seen a later change, a restored image of etcd served old blocks.

**Fix.** Only silent servers that can hold no write set are tolerated: two, or those of one rack.

Storing each commit on more servers than are tolerated would keep the 2%, but every replacement of a member would wait for that. It was not built.

**Tests.** `ConfirmationRuleTest.LargeSiteToleratesNoServersThatCanHoldAWriteSet` replaces the test of the 2%, and the Spin model has the rule `no_silent_server_beside_rack`.

**Cost.** After a power cut that leaves three servers in two or more racks down, no volume opens until they return or `evac disk fail` gives them up. At 600 servers, that is likely after each power cut.
`evac status` names them.

**What remains.** Servers that were added after the image can hold the later writes, and [no design avoids that](../restored-etcd-waits-for-every-write-set.md#what-no-design-avoids).
