# A gateway with several threads served another cluster (recovery-9)

**Found by** an independent tester (a model) of recovery.

**How it showed.** A new cluster took over the addresses of a running gateway's cluster. The gateway
served the new cluster's volumes under the names that it had not opened before.

**Cause.** Each thread had its own client, which stayed with the cluster of its own first volume.

**Fix.** The threads share one `ClusterBinding`, which each applies before it asks a controller.

**Test.** `test_no_thread_of_a_gateway_serves_a_new_cluster` in
`tests/integration/test_export_identity.py`.

**Cost.** One mutex acquisition for each step of an open.
