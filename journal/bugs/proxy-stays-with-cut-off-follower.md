# A proxy's client that also reads the feed stays with a follower that is cut off

**How it shows.** The check of the promises found it, with the profile `proxy` and seed 4701 at 721f8059. One of 2,807 writes failed although its follower had been cut off for 5 s, which breaks promise 6. A read of the feed was pipelined behind that write, and failed too.
In the script, 8 of 16 such writes fail 6 s after one of two followers is cut off.

**Cause.** A follower that is cut off still answers the proxy, which therefore counts it as healthy. A connection that reads the feed has [a private link](../proxy.md#sharing-connections), which stays with its follower and carries its writes too.
The follower refuses the write after a second. The proxy may [move it only together with the rest of its link](../proxy.md#retries), but the read of the feed waits there for 4.6 s, and a write stays parked for only half a second.

**Fix.** A follower's `INFO` says whether it is cut off, and the proxy asks each follower twice a second. It gives such a follower no private link while another works, and after a second fails those that it has, whose commands are then retried.

**Not chosen.** To close the link at the first refusal would make the outcomes of later writes unknown whenever one shard is down.

**Tests.** `a_connection_that_reads_the_feed_leaves_a_follower_that_is_cut_off`, and `proxy_stays_with_cut_off_follower.py`.

**Other writes.** An independent check of recorded histories found that, with over 256 shards, writes on a shared link still waited 2.9 s for such a follower. They now avoid it too (`no_write_is_sent_to_a_follower_that_says_that_it_is_cut_off`).

**Cost.** Each of the proxy's threads keeps a connection to every follower of its region, even while idle. Followers of earlier releases do not say that they are cut off.
