# Other programs starved the compactions, which stopped all writes

**It is fixed.** [The only long run of a deep store](../sizing-the-store.md#ten-minutes) showed it, with 535,000 failed writes.

**Cause.** Compactions ran at niceness 19, so a busy core gave them about a seventieth of its time. Level 0 then filled, and RocksDB stopped the writes. Such a thread can also lose its core while it holds RocksDB's mutex.

**Fix.** Compactions have the priority of their process. To raise it only when they fall behind takes a privilege.

**Test.** `compactions_have_the_priority_of_their_process`.
