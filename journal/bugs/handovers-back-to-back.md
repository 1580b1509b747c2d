# Two handovers in a row failed a write during a move of voters

**How it showed.** In seed 82001369, a write ended in `OVERLOADED` with no fault. Its shard had paused writes twice, for about 3 s in all.

**Cause.** [The fix for forks](former-voters-elect.md) made a primary succeed itself in a new era before the former voters retire. A primary that had just been handed the shard began that second handover at once.

**Fix.** A new primary begins an era only after 1.5 s, which is the rule that already held for requests for a handover.

**Test.** The story `a_move_lets_writes_through_between_its_handovers` fails without the fix, with 0.3 s between the two elections. The seed passes.

**Cost.** A move of voters takes up to 1.5 s longer.

**Review.** By reading, an idle primary settles too: every primary proposes an entry when it is elected, and the rule is tried again on each heartbeat tick.
