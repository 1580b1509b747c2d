# A stopping leader's handover failed blocks between distant regions

**How it showed.** In the simulator, with round trips of 350 ms, some blocks with links failed while a leader stopped gracefully.

**Cause.** Its handover waited for its outbox, for up to a second. And while it then waited for its last outcomes, it refused writes but kept its streams open, so followers with no other local copy had no route.

**Fix.** It makes [the same handover as a move](../handovers.md). It then closes its streams as it begins to refuse writes, and stays for up to 2.2 s to send what it owes, including the receipts of other shards' blocks.

**Tests.** The stories `no_block_fails_while_a_distant_leader_stops`, which was an expected failure, and `no_block_fails_in_any_region_while_a_distant_leader_stops_and_exits`.

**Cost.** With one copy in a region, misses go to another region up to 1.5 s sooner.

**Failed attempt.** [The short handover](move-refuses-distant-blocks.md) alone cut the refusals from 112 to 16 of 3,504 blocks, but raised `UNKNOWN` from 136 to 186.

**Found later.**

- [Stopping a very distant region's only copy refused a few blocks](stopping-only-copy-refuses-blocks.md)
- [A graceful stop lost the receipts that the leader was forwarding](stopping-forwarder-loses-receipts.md)
