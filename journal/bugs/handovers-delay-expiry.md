# Each handover made objects expire later

**Found by** an independent check of recorded requests. After 14 moves of a shard, with no fault, an object was read 5.7 s after its TTL had run out.

**Cause.** A TTL runs by the shard's age, to which each entry adds the time since the last. A term's first entry added nothing, so every change of primary lost the election, and the idle time before it.

**Fix.** That entry now adds [the time since the new primary's log last changed](../../core/consensus/src/entry_clock.rs), by its own steady clock. The last entry was proposed before it arrived, so no object expires early. No format changes.

**Test.** In the story `a_shard_goes_on_aging_through_its_handovers`, ten handovers between regions 80 ms apart lost 3,269 ms without the fix, and must now lose under 600.

**Limits.** Each handover still loses the last entry's trip, which only a wall clock could measure. An outage counts for 20 s at most, so that the age does not jump past the expiry of new writes.
