# A proxy's client that also reads the feed stays with a follower that is cut off

**Status: open.** The test is `proxy_stays_with_cut_off_follower.py`.

**How it shows.** The check of the promises found it, with the profile `proxy` and seed 4701 at 721f8059. One of 2,807 writes failed although its follower had been cut off for 5 s, which breaks promise 6. A read of the feed was pipelined behind that write, and failed too.
In the script, 8 of 16 such writes fail 6 s after one of two followers is cut off.

**Cause.** A follower that is cut off still answers the proxy, which therefore counts it as healthy. A connection that reads the feed has [a private link](../proxy.md#sharing-connections), which stays with its follower and carries its writes too.
The follower refuses the write after a second. The proxy may [move it only together with the rest of its link](../proxy.md#retries), but the read of the feed waits there for 4.6 s, and a write stays parked for only half a second.

**Attempts.** None. To close the link at the refusal would make the outcomes of later writes unknown, and those would then stop the retry.

**Left to try.** The proxy could learn from each follower whether it reaches its leaders, and give one that does not no more links.
