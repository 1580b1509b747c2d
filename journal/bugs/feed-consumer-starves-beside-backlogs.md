# Beside others' backlogs, one consumer never got its page, and a new one could not start

**Status: fixed.**

**Who found it.** An independent test of the clients and connectors.

**How it showed.** Beside 120 connections that replayed the feed, [a consumer that was 3 s behind](../../testing/defects/reads/consumer_starves_beside_backlogs.py) got nothing in 45 s. Beside 250,
[a new `liana changes`](../../testing/defects/reads/new_consumer_fails_beside_backlogs.py) exited with `OVERLOADED`.

**The causes.** A command withdraws its requests when it ends, and the next one joined the end of the leader's queue. So a consumer whose commands were shorter than the queue never came to its head. `XINFO STREAM` waited in the same queue,
and `liana changes` looked for its first position outside the loop that retries.

**The fix.** A leader keeps a withdrawn request's place for ten seconds, and gives it to the next request for the same position, from any follower. The requests for a feed's ends have a queue of their own. We also let `liana changes` retry its first step, and undid that: an independent test showed that `--from now` then skips what healthy shards write during an outage (`new_consumer_skips_writes_while_it_retries.py`).
The scripts now take 3.2 s and 0.4 s.

**Tests.** `a_consumer_whose_commands_are_shorter_than_the_queue_gets_its_turn` and `a_new_consumer_learns_the_ends_without_waiting_behind_backlogs`. No test covers the retry of the first position.

**The cost.** Up to 4 MiB for each queue's kept places, and another 20 MiB a second that `XINFO STREAM` may read.
