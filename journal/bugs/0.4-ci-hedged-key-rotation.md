# `key rotate` rotated three times on a slow machine

**Found by** CI, in `test_removed_flash_device_reveals_nothing`, which waited for a key of generation 1.

**Symptom.** One command left seven keys in three generations. With controllers that stay slow, it could also time out. And it could report a key as current
that an older key of the same generation, still on its way to the servers, then replaced; a backup of the key file made in between would lack the key of the disks.

**Cause.** A request that takes 100 ms is hedged to the next controller. The keys are not in etcd, so each controller created its own. If the first answer named a key that lost
against its duplicate, the command took the winner for a missed rotation, and rotated again.

**Fix.** The request goes to one controller, the first that answers a listing. If that one stops, the next gets a higher generation, so two keys of one command never compete.

| Option | Why not |
|---|---|
| Derive the key from a random number of the request | The operator's machine would know the secret. |
| Mark each key with the command's id, and accept any of them | The current key could still change after the command, and a controller of 0.4 would not set the mark. |

**Elsewhere.** Every other hedged command commits through etcd, where it is identified by an id of its request, guarded by a revision, or sets an absolute value.
A duplicate of `snapshot lock` or `maintenance start` moves the end by its own delay. The first key of a cluster can be created twice, which no command reports.

**Test.** `test_slow_controllers_create_one_key`.

**Cost.** One more listing. A controller that stops during the request delays the command by 10 s.
