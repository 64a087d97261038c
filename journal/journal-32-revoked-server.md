# The library sent blocks to a revoked storage server

**Found by:** It was a documented limit. An independent tester (a model) of the control plane reproduced it.

**Symptom.** Five seconds after a server was revoked, a new library client still connected to it and sent it
blocks.

**Cause.** Clients checked no revocations, and the map names a disk until its extents have moved.

**Fix.** `open_volume` and `report_sessions` carry the digest of the client's revocations, and the controller
answers with its serials if that differs. The client then closes and refuses those connections, as every other
process does.

**Test.** `test_library_does_not_connect_to_revoked_server`.

**Cost.** Tagged fields; each client receives all serials once, and again after each revocation. Libraries of
0.2 check nothing.

**Still open.** etcd checks no revocations, so the etcd credentials of a revoked controller work until the
authority is rotated; `test_etcd_refuses_revoked_controller` is expected to fail. No fix was attempted. It
would have to record the serials of etcd credentials, and give every member a revocation list.
