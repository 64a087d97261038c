# A volume's record goes only to its members

## Problem

Every change of a volume's record went to every shard, from each controller, and woke all of them. The attachment of 10,000 clients changes 20,000 records, so
4,800 shards would receive up to 290 million. Each claim also scanned all 24,000 disks twice, and a starting shard received the generation and name of every attached volume.

With extents of 1 GiB there was little to gain: a volume of 5 TB lay on 95% of the shards. With 16 GiB it lies on 17%, and a volume of 16 GiB on 1%.

## Options

| Option | Verdict |
|---|---|
| Log the change as one of an extent on each member disk | No new structure, but 900 log elements for each change, and the entries would be sent again. |
| A set of volumes for each disk | 17 million elements, to update in every cutover. |
| Send the other shards the records slowly | The total is the same, and a snapshot of each volume every minute would keep them behind for good. |
| **A log of the latest 16,384 changes, each with a bit for every disk** | Chosen. It takes at most 48 MiB. A shard that is behind it gets the records of all its volumes. |

The members are those at the time of the change. A disk that joins later gets the record with its entry, as before.

## What a shard without the record may do

Such a shard is like one whose view lags, which a fence has never waited for: each entry reaches its members with the generation. But three things took the
view's revision as proof that a record was current.

| Case | Without a further change | Now |
|---|---|---|
| A former member is asked under a new name | It refused the request as for a lost name, instead of redirecting it. | Changes of names still reach all shards. |
| A shard is offered an entry while the controllers are down, and has an old record | It would refuse the present owner. | It discards the record first. |
| A `client` certificate makes that offer | Without a name, the shard cannot check the certificate. | The member that confirms the entry supplies the record. |

A supplied record does not count as the recorded generation, because its sender can have learned it after a later entry. It has no layers either, so in that
outage, writes to that extent wait if the volume has a snapshot that the shard has missed.

The fence of a writer now waits only for the members, and its error names only their servers.
