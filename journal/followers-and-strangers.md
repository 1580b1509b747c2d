# What a follower's key can do, and strangers' idle sockets

## A stolen follower key

A leader took any message from any node that had a certificate. So a follower's key could commit a cluster config, gossip one, or send Raft's messages. Refusing
Raft's messages is simple. The hard part is that an admin's real commands reach the leaders through a follower.

| Option | For | Against |
|---|---|---|
| Send admin commands straight to a leader, over HTTP. | The follower takes no part. | It needs a second path for proposals, with its own failover and retries. `LINK.DEFINE` must still work at a follower, and the tools log in there anyway. |
| Sign each command with `ca.key`. | Even a follower that an attacker runs cannot forge one. | Every backup job would need the cluster's most powerful key. |
| Sign it with a key derived from the password's digest. | The password stays at the follower. | Every follower has the digests, in `users.toml`. |
| **Pass the admin's password to the leader.** | No tool changes, and a follower's files hold no password. | An attacker who runs a follower learns the password when an admin next logs in there. So would it with the first option. |

The leader's dispatcher checks each message of a follower against a list that names every variant, so a new message does not compile until someone decides who may send it.
The simulator asserts that no working follower is ever refused.

Gossip was a second way to change the config. We first meant just to ignore a follower's config. But with `--survive nothing`, leaders that share no shard have no
connection to each other, and followers had been carrying the configs between them. A follower's later epoch now makes the leader dial the other leaders.
On three such leaders, which had no links before, a new config reached all three.
We overlooked that followers may have the last copy of the config. [The simulator found that](bugs-found.md#leaders-that-lost-their-disks-never-learned-the-cluster-config-again), and there is now one exception.

One power remains. A follower tells leaders how far it has seen a shard, and a false report can make the shard refuse to serve. Promise 9 depends on those reports,
so we kept them, and list this as a limit.

## Idle sockets

The HTTP port refused new connections at its limit, so 2,048 idle sockets failed the liveness probe. The port for clients did the same. The port for peers already closed
its oldest connection, but searched all of them for each accept, and accepted without a bound before it read any.

A shorter timeout only changes the rate that a stranger needs. A reserve for probes fails because nothing marks a probe before its request arrives. So all three ports
now evict a connection that has not authenticated: the oldest, from the address that has the most. Age alone would let a flood evict a handshake from another
region, which takes three round trips.

One process on loopback opened about 6,500 sockets a second and kept them idle, while another made new connections to the same port. Both had the same address.

| Port | Failures before | Failures after |
|---|---|---|
| HTTP, `GET /health` | 75 of 100 | 0 of 100 |
| Clients, `AUTH` and `PING` | 15 of 100 | 0 of 100 |
| Peers, a restarted follower becomes ready | 0 of 8, in at most 0.38 s | 0 of 8, in at most 0.25 s |

We expected the old port for peers to fail, and on loopback it did not, because a handshake there takes a millisecond. We did not measure a flood against a distant peer.
