# A long pipeline of dependent writes was shed

**It is fixed,** except for [the writes that still take turns](../dependent-writes.md#what-still-takes-turns). It was what [an earlier fix](writes-behind-blocks-refused.md) left.

**How it showed.** In `writes/chain_of_merges_and_blocks_is_shed.py`, twenty blocks alternate with merges, 150 ms apart and with no fault, and the last got `OVERLOADED`.
Reading the code showed three more such pipelines: blocks on random pairs of objects, keyed blocks that begin with `OBJ.ADD`, and the clearing and refilling of many lists that link to each other's ids.

**Cause.** Only a block could begin a chain, and a block behind two chains followed one of them. A purge waited for every link that named its id, whatever its type and direction.

**Fix.** See [the design](../dependent-writes.md).

**Tests.** The stories in `turns.rs`. Those of the four pipelines failed without the fix.

**Cost.** See [the design](../dependent-writes.md#what-it-costs).
