# A recovery that loses a key or a placement lets a retry be made again

**Status: open.** The script is `stories/recovery_loses_placement.py`.

**How it shows.** A key shard has [placed](bug-keyed-add-homed-elsewhere.md) an add with `ONCE` on another shard, and is then recovered from a copy that lacks its keys. A retry is placed on a third shard, so both attempts can be made, although the first one lies on a healthy shard.

**Cause.** A placement is filed among the `ONCE` keys, and a lost key looks like one that was never used. Any other keyed write is made again likewise. The runbook says to check for that after a recovery.

**Not tried.** A recovered shard that has lost keys could answer every keyed write with `UNKNOWN` until those would have expired. That would stop all writes of our clients to it for at least five minutes.
