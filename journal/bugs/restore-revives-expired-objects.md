# A restore briefly brought back expired objects

**Status: fixed.**

**Found by** an independent test of expiry and bulk loads.

**How it showed.** 200 objects were overdue, and absent with `FRESH`, before a backup began. After its restore, `FRESH` reads returned them for 20 to 60 ms.

**Cause.** A scan gives an overdue object a TTL of 1 ms, and a backup saves it so. The new cluster showed it until it deleted it, or hid it 2.5 s later.

**Fix.** The restore finishes those expiries, as it does purges. A first pass finds the objects with 1 ms left. The second leaves them out, with their lists and those links' inverses. That works for older backups too.

**Test.** `a_restore_brings_back_neither_an_expired_object_nor_its_links`.

**Cost.** A restore unzips a backup with TTLs twice, and holds the expired ids in memory. So it does with any backup of an earlier release, whose manifest does not say whether it has TTLs.
