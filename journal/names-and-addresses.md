# Where a node listens, and what it tells clients

## The problem

A cluster whose names had both IPv4 and IPv6 addresses never formed: no write succeeded in 40 s. A node listened on its name's first address, usually the IPv6 one, and its peers dialled only the IPv4 one. Our tests had used one address for each name.

That was one case of a wider assumption, that a machine resolves its own name as the network does. Debian maps the name to 127.0.1.1, and a container may see an outer address, or none.
A standalone server on `0.0.0.0` made the opposite mistake, and sent clients on other machines to 127.0.0.1.

## Listening

Only the first and the last option were built.

| Option | Verdict |
|---|---|
| The name's first address (commit d155d02d) | The bug. |
| Only dial each address in turn | It fixes the peers, but not a client that tries one address, nor 127.0.1.1. |
| Every interface, whenever the host is a name | The simplest rule. But an upgrade would open an `--insecure` node with a private name on its public interface, and two nodes on one machine could no longer share a port. |
| **Each of the name's addresses that the machine has, and every interface if none of them is beyond loopback** | Chosen, and peers also dial each address in turn, beginning with the last that worked. |

A node without keys does not widen when its name has no address here. That also happens when a private network comes up late, and must not open a public one. It stops and names `--bind`, and systemd starts it again.

**The cost.** A node with keys that is started on the wrong machine used to fail to bind its name. Now it starts, as it always did with `--bind`, and is handled as any second process of one name is.

## What a standalone server names

| Option | Verdict |
|---|---|
| Loopback (commit d155d02d) | Right only on the same machine, and behind a port that is published on loopback. |
| An empty host, which in Redis means the one that was dialled | Not built. `TOPOLOGY` promises `host:port`. |
| **The address at which the connection arrived, or `--announce`** | Chosen. The server cannot see NAT, so that case needs the flag. |

The config keeps loopback, because the two tiers dial each other by it, and each session translates it for its own client. Over HTTP, the list of nodes still has the config's addresses.

With the addresses right, `liana status` from another machine still failed straight after a new server's first write. The cause was older: a follower's report lags by a tick, and in 10 of 10 starts, five of each build, the status failed for the first 40 to 60 ms.
To refresh the report in every iteration would cost a pass over the shards, so the command instead takes a second look at a cluster whose nodes have all just started.

## Tests

[The process tests](../cli/tests/processes/machines.rs) join three network namespaces, each with its own `/etc/hosts`, and form a cluster under seven ways of resolving the leader's name.
