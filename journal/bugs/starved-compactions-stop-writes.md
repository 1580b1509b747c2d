# Other programs starved the compactions, which stopped all writes

**It is fixed**, though [a few writes of a long flood](#what-is-left) still time out. [The only long run of a deep store](../sizing-the-store.md#ten-minutes) showed it, with 535,000 failed writes.

**Cause.** Compactions ran at niceness 19, so a busy core gave them about a seventieth of its time. Level 0 then filled, and RocksDB stopped the writes. Such a thread can also lose its core while it holds RocksDB's mutex.

**Fix.** Compactions have the priority of their process. To raise it only when they fall behind takes a privilege.

**Test.** `compactions_have_the_priority_of_their_process`.

**Measured** once each, with a flood of 60 s on the deep store at 1 to 256, on four cores with eight busy loops. The later build also has [the new window](links-between-flooded-shards-time-out.md), so the failures' fall is not the priority's alone.

| | Writes a second | In the slowest second | Stops and delays for a full level 0 | `UNAVAILABLE` | `UNKNOWN` | The next start |
|---|---|---|---|---|---|---|
| 257af1e3 | 4,700 | 0 | 117 | 2,759,769 | 36,498 | 67 s |
| e110a5cd | 17,600 | 12,800 | 0 | 0 | 0 | 1.6 s |

**Cost.** On a leader whose cores are all busy, misses now share them with compactions. We did not measure that.

## What is left

[Runs of ten minutes](../../docs/benchmarks.md#lasting-floods) lose no primary and no second, but 44 of 12.8 million writes, and 173 of 10.1 million, ended in `UNKNOWN`. They were not traced.
In the run whose logs we kept, the summaries of the growing store took the buffers' memory. The limit on compaction's backlog shrank with the buffers, and RocksDB then delayed writes 1,708 times for that backlog, and stopped them 7,929 times for flushes.
