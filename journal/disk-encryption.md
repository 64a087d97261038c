# Disk encryption and identity

## Problem

Drained and failed drives go back to the vendor with readable data. In 0.1.2 a server also formatted
any blank device at a path that it knew, and a copy of a disk or a second server with one name took
the incumbent's place in the map.

## Where the cluster key lives

| Option | Verdict |
|---|---|
| In the map | Lost with etcd, and present in its backups |
| Derived from the certificates | No key without TLS, and a new authority loses it |
| A file that the operator distributes | Not a default |
| On the three controllers | Restoring or losing the control machines, which map recovery must survive, loses all data |
| On every controller and server, as a set that only grows | Chosen. A union needs no consensus, so it works without a map, and two concurrent first keys are harmless. |

"Three machines" first meant any three holders, but the installation guide puts a controller and a
server on one machine. Machine ids are equal in cloned images and network namespaces, and one host can
have two spellings. The rule is therefore three holders of one role.

## Cipher

Measured on a loaded machine, three runs each, with the commands of `docs/operations/encryption.md`:

| Mode | 17 pages in a loop | Added CPU per operation, TCP | With TLS |
|---|---|---|---|
| AES-256-XTS | 11.3-12.5 us | 24%, 43%, 57% | -14%, 15%, 9% |
| AES-128-XTS | 8.0-8.8 us | 53%, 28%, 32% | 21%, 19%, 17% |

The noise exceeded the difference, so the loop decided; TLS uses AES-128 too. Setting the tweak costs
under 1 us of the loop. The loop predicts 12 us per operation, but a profile under that load showed
libcrypto at 25% of the servers' time, or 30 us, probably because hyperthreads share the AES units.
OpenSSL 3.0 does not use VAES for XTS.

libgcrypt 1.10 does, and replaced it: 6.8-7.3 us for the 17 pages against 10.8-11.5, in three
alternating loops. The ciphertext is the same, which a test checks.

## Identity

A rule of liveness alone lets a refused newcomer, which systemd restarts, take the name at the
incumbent's next reboot. A server at a new address must therefore also hold one of the name's disks.
An id in the data directory was rejected, because that directory may be emptied or cloned.

Once disks open independently, two renamed disks on different threads would mark each other as
failed. The threads of a server therefore share what each path holds, and wait for all superblocks
before they report a disk as missing.

## Removal

A condition on every new member's record would double a storm's transactions. A removal instead
rewrites one fence key first, on which all transactions that add members have a condition. Any
controller that can still commit has then seen the disk's flag, and guards its record.
