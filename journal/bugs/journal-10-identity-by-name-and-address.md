# A certificate reaches a later volume of its name (journal-10, open)

**Found by** a model that read the documents.

No fix was tried, and no test expects these to fail.

| Symptom | Cause | A fix would need |
|---|---|---|
| A certificate reaches any later volume with a name that it lists | Certificates [hold names](../security.md#where-a-clients-rights-are-recorded), so that they can precede their volumes | Volume ids in certificates, or access lists in the map |
| Hosts with one address and one certificate are one owner | NBD [sends no host name](../ownership.md#who-may-write) | Another identity for each host; a certificate each gives that |
| With `trusted_network`, every peer can fetch the cluster keys | That setting turns authentication off | TLS |
| The map in etcd is not encrypted | Only the disks have keys | Encryption of the records |

A reconnecting client [no longer reaches](nbd-1-reconnect-to-another-volume.md) such a later volume by accident.
