# One cut-off follower failed reads of the feed through a proxy

**Who found it.** An independent test of the clients.

**How it showed.** At the start of the fault, `XRANGE` and `XREAD` without `BLOCK` got `UNAVAILABLE`, although the other follower was healthy.

**The cause.** The proxy leaves such a follower after 3.5 to 4.8 s, and retried only a blocking read after 3 s.

**The fix.** Every command that changes nothing may be retried until 4.5 s. That alone left the script failing, so a connection that waits only for such commands also leaves as soon as its follower says that it is cut off.

**The test.** `a_read_that_does_not_block_is_sent_again_however_late_its_follower_is_lost`. Only the script shows the second part.

**The cost.** None.
