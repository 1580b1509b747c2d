# Idle listeners behind a proxy starved the feed's other consumers

**Who found it.** An independent test of the clients. No release had it.

**How it showed.** Twenty clients of a proxy blocked at `$`, with no writes. `liana changes` then printed 140 of 2,000 changes in 30 s.

**The cause.** The proxy [asked for each stream's end](proxy-fails-feed-read-before-write.md) with `XINFO STREAM`, which reads two whole entries in the leader's queue for backlogs.

**The fix.** It asks with `XINFO POSITION stream $`, which a leader answers from memory.

**The test.** `a_read_from_now_makes_no_leader_read_an_old_entry`.

**The cost.** A follower of the last release lacks that form, so a read whose question went there is refused if its own follower fails.
