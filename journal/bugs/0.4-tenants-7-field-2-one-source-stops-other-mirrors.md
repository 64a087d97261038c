# One source stopped the mirrors of the others (tenants-7, field-2)

**Found by** two independent testers (models), of tenants and of field operations.

**Symptom.** While 16 pulls of one tenant waited for `volume limit`, another tenant's mirror pulled nothing for 60 s. Beside an unresponsive source with 96 mirrors,
those of another source lagged by a minute. Both showed `idle`.

**Cause.** All polls and pulls of a gateway shared 16 permits, which they held while they waited for their source.

**Fix.** Each source has its own 16 permits for polls. A pull takes a slot only if it has something to copy, and 16 further slots are for sources without a running pull.
One guaranteed slot for every source was the other option, but 900 sources could then take 56 GiB.

**Tests.** `test_mirror_isolation.py`, `PullSlotsTest`.

**Cost.** Pulls can take 2 GiB of a gateway instead of 1. A source still waits if 16 others have a pull beside the 16 shared ones.
