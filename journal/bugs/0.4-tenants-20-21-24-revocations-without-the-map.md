# Revocations while the map cannot tell (tenants-20, -21, -24)

**Found by** an independent tester (a model) of tenants and roles.

## One storage certificate revoked the operator (tenants-20)

While etcd was paused, a controller took any serial that a storage certificate named, and a revocation is permanent.

A controller without etcd now takes a serial once two storage certificates have named it. Holding it provisionally was the other option, but servers and gateways
copy a controller's list, and nothing can withdraw a serial from them.

The test is `test_one_server_cannot_revoke_certificate_at_controller_without_etcd`. The cost: a controller that reaches neither etcd nor a second informed server keeps
accepting the certificate, but it can change nothing. Beside a lost map, one server still suffices, because it can be the only one that knows.

## A restored controller served a revoked operator (tenants-21)

One server's report ended the wait of a restored map, also if that server had missed the revocation and had shown that the map was rolled back.
Such a map now needs three reports, like an empty one. The test is `test_rolled_back_map_waits_for_three_servers`.

## What stays open (tenants-24, and the rest of tenants-21)

If all etcd members lose their data directories and have their former credentials, nothing on those machines records the revocation. They learn it from the first controller
that runs. Until then, they could only refuse every controller, and so never learn it. The launcher cannot store a copy beside the credentials either: they are installed
read-only, and a restore of the machine would replace it too.

Likewise, a restored map beside one server that has seen nothing later looks like a cluster that has lost its other servers, where `disk fail` must work.
Both need state outside those machines, which the bundles of `evac fleet prepare` provide.
