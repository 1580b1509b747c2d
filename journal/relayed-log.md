# Copies for each region, and a log that crosses once

## The problem

A second copy hides a leader's stalls, but every region had to have one or none did, and the primary sent each copy the whole log. With two copies in three regions, a write of 305 bytes put 1,838 between regions.
The floor is what one copy needs, 1,060: the log once to each of two regions, and the writes that followers forward.

## How many vote

The rule was "five voters if there are five replicas", which survives a region only while no region has three, or two of four. Now a shard has five voters if it can find them with at most two in a region, and otherwise one in each of three regions.
That gives every older cluster the groups that it had. We did not let a region have no copy, since its reads would then not outlive the network between regions.

## The relay

| Option | Verdict |
|---|---|
| The first copy forwards the primary's append, as if from the primary | Not built. The message would pass by the fence, the marks and the reset at a new connection, which all go by the sender's connection. A replaced primary could reach a voter through a relay that had not heard of it. |
| The second copy fetches the log from the first, as a learner of its own | Not built. It would lag by a sync, could not vote, and would need its own failover. |
| The first copy also gathers the acknowledgments | Not built. They are a few dozen bytes, and a relay that speaks for another voter can lie by being old. |
| **The primary sends the append with a digest, and only the entries take the detour** | [Chosen](../core/consensus/src/replication/relay.rs). Nothing has to be trusted, so the models of elections and recovery stay as they are. |

The order to relay is a message of its own, and the relay reads the entries back from its log. So an ordinary append has not changed.

**Who notices a failure?** The primary could only see that acknowledgments are late, which a slow disk also causes, and only after a round trip. The second copy sees within 50 ms that an outline has no entries.
When it says so, the primary goes back in its log without probing, which saves a further round trip.

## What it gains

[The benchmarks](../docs/benchmarks.md#what-a-second-copy-costs) have one run. A second copy used to add 778 bytes to a write, and now adds 26. So the log's part has halved, from about 1,556 to 804.
The whole fell by only 41%, because the forwarded writes and the inverses' deliveries never crossed twice.

## What failed, and what is left

- **We expected a failed relay to delay commits only once.** A story with relays whose iterations take up to 600 ms showed otherwise: they still count as caught up, so each new try costs the same again.
  The pause doubles, which leaves three such delays in the first 13 s, and later one a minute. A commit feels one only if no voter that is sent its entries directly would do.
- **A quiet shard saves nothing**, since an outline and an order take about 70 bytes, and a further packet. Appends of up to 256 bytes go directly.
- **The second copy costs as much CPU as before.** It applies and compacts every write. Only a standby that takes finished tables could change that, and none was built.

In 650 seeds, with and without damage, 74,000 appends were relayed and 275 relays failed.
