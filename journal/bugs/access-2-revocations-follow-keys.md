# Revoked certificates worked at an emptied or cut-off controller

**Found by:** An independent tester (a model) of access control and input limits. A tester of recovery found it too (access-2, access-13, recovery-23).

**Symptom.** After a loss of etcd and the controllers' data directories, a revoked operator ran commands, and
a revoked storage certificate fetched the key that was rotated in after its revocation. A controller without
etcd gave that key away too.

**Cause.** Keys spread in both directions between servers and controllers, without the map. Revocations spread
only from the map outwards.

**Fix.** A storage server sends its serials to a controller whose digest differs. The controller stores them
unless etcd confirms a reconciled map that has disks. `exchange_keys` carries the digest: a controller takes a
new key only if it has the sender's revocations, or a confirmed map that contains the sender's position, and
it answers only a server that has confirmed its own. So whoever holds a key knows every revocation that
preceded the key.

**Rejected.** Taking serials from servers at all times is simpler, but lets a stolen storage certificate
revoke the controllers of a healthy cluster. Requiring equal digests alone would stop the key exchange for
good with a server that knows a serial which the map never held.

**Tests.** `tests/integration/test_revocation_spread.py`.

**Cost.** Tagged fields in two requests. Servers of 0.2 send neither, so the rule holds once all are upgraded.
A controller that has lost everything cannot know a revocation before the first server reaches it; it has no
key until then. While the map is lost or unreachable, controllers believe the serials of any valid storage
certificate.
