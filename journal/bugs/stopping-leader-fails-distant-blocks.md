# A stopping leader's handover fails blocks between distant regions

**Status: open.** The test is `handovers::no_block_fails_while_a_distant_leader_stops`.

**How it shows.** With round trips of 350 ms, some blocks with links fail while a leader stops gracefully.

**Cause.** Its handover still waits for its outbox, for up to a second, since it has little time left in which to answer its writes afterwards.

**Failed attempt.** [The short handover of a move](move-refuses-distant-blocks.md) cut the refusals from 112 to 16 of 3,504 blocks, but raised `UNKNOWN` from 136 to 186.
