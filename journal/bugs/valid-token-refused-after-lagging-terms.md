# A valid token was refused after a lagging replica had sent its terms

It was found after [an earlier fix](token-of-lost-write.md). It was seed 1269 at that time.

A simulated run refused a valid token. A follower takes a replica's terms before its stream opens, and a lagging replica's list replaced a longer one, although that stream was never used.
The follower now keeps the longer list, and forgets a list that disagrees with the nonce of its own position.

**Cost.** None.
