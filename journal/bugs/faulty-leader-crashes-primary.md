# A faulty leader could crash a primary, or mislead a follower

It was found after [an earlier fix](reminder-commits-entry.md).

The fuzzer of followers' messages now also sends runs, relayed and delegated writes, placements, fences, `ONCE` keys and most other kinds of message. The fuzzer of peers had never invented the last
eight kinds. It then found that a follower would send a leader's impossible position back to it, which the leader takes for an attack. The follower now drops such a position.
It also found that a faulty leader could crash a primary with a block that names no shard (`a_faulty_leaders_block_that_names_no_shard_stops_nothing`), and give a follower a catalog with the type 0.

**Cost.** None.
