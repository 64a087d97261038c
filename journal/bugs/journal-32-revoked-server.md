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

## A revoked controller read etcd

**Cause.** A controller has a second certificate, from etcd's authority. Nobody recorded or revoked it, and etcd had no
revocation list.

**Fix.** The certificate directory records both, and `revoke` revokes them in one request. etcd reads its list anew in
each handshake and checks no signature, so a child of the launcher keeps the list current. etcd never checks an open
connection again, and cannot be asked to close one. The child therefore duplicates etcd's sockets with `pidfd_getfd`
and shuts them down.

A tester of this fix found two faults (edges-2, edges-4). Emptying a waiting member's directory removed the list, without which
etcd refuses everybody, so the child now restores it. A killed child left etcd without later revocations, so etcd now ends with it.
`test_etcd_neither_outlives_its_revocation_process_nor_lacks_its_list` shows both.

**Rejected.** Restarting the members would stop the map until `force-start` whenever one is absent. A TLS proxy before
etcd would put our code on the path of every map request.

**Tests.** `test_etcd_refuses_revoked_controller` (open and new connections, and an emptied member) and
`test_etcd_refuses_only_superseded_certificate_of_controller`.

**Cost.** One more process and six small reads a second for each member; CPU not measured. Each revocation of a controller
breaks all connections to etcd once. The members confirm nothing to the command.
