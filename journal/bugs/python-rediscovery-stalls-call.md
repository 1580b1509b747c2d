# A hung follower stalled the Python call on which a rediscovery fell

**Who found it.** An independent test of the clients and connectors.

**How it showed.** With one of two followers paused, 13 of 20 clients took 6 s for a read.

**The cause.** Once a minute, a call first asked for the list of followers. That was not hedged.

**The fix.** The rediscovery is a plan of its own, which the pool carries on. The call waits 20 ms for it, because the blocking client reads its sockets only during calls.

**The test.** `test_a_paused_follower_does_not_stall_the_read_on_which_a_rediscovery_falls`.

**The cost.** A quiet blocking client that is far from its followers needs a few calls to finish a rediscovery.
