# A leader that hung until its queue of connections was full counted as down

**Found by** a review of [the rule for slow voters](starved-leaders-look-like-partition.md).

**How it showed.** Region c misses a write, and the network heals while the other regions' leaders hang with full accept queues. In `full_accept_queue_leaves_stale_reads.py`, all 60 reads from 5 s after the heal got the old value.
Each peer adds about one connection a second to a queue of 4,096, so a hundred peers would fill it in under a minute.

**Cause.** A kernel drops the dials for which its queue has no room, so the machine looked as if it were off.

**Fix.** After a dial that got no answer, a follower [probes the leader's HTTP port](../../server/node/src/net/mesh/failed_dials.rs). It resets the probe before the handshake's last packet, so that port's queue stayed empty in the script.

| Option | Why not |
|---|---|
| Count every silent machine as slow while its region is heard. | Two machines without power would stop the other regions' reads. |
| Keep the last accepted dial open, and watch it with keepalives. | A follower that comes after the queue has filled has none. |

**Tests.** `a_leader_whose_queue_of_connections_is_full_still_counts_as_running`, and the script, which now gets only `OVERLOADED`.

**A regression.** At first an answered probe also counted as hearing that region. An independent test of the fix cut a region off with a firewall on the peer port alone, and every read got `OVERLOADED`.
A probe now shows only that the machine runs. `blocked_peer_port_refuses_reads.py` tests that.

**Cost.** While a remote leader is out of reach, a follower sends it twice as many SYNs. A voter whose peer port alone is blocked counts as slow, while the rest of its region is heard.

**What cannot be told.** If the HTTP address has another host, or a firewall drops it between regions, nothing comes back from that machine, as from one that is off.
