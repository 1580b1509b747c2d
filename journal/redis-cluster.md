# Speaking Redis Cluster

**Problem.** Only our own three clients knew which follower caches an id. With 32 followers on real machines, clients that did not
route were late at a load that routing clients carried easily. Nearly every language has a Redis Cluster client
already, so we took that protocol's rule for our own: an id's slot is the CRC16 of its digits, and shards are ranges of slots.

Everything here was measured on a shared machine of 32 cores, whose load average was 50 to 190. Counts of instructions can be trusted
there. Times are good to about a tenth, and shares on time say nothing.

## The slot of a number

The old hash took a dozen instructions, and a hit computed it twice. A CRC takes a step for each digit.

- *From the digits, while parsing.* Rejected on paper. Leaders, changes and fills have only the number, and `007` must lie where `7` does.
- *From tables, three digits at a time.* **Chosen.** The CRC is linear, so each group's part can be looked up. The tables take 28 KiB, of which
  an id touches a few lines. A hit now works the slot out once, and passes it to the cache.

| Instructions for a hit | Before | After |
|---|---|---|
| Ids of 4 digits | 1,492 | 1,498 |
| Ids of 16 digits | 1,533 | 1,588 |

These are callgrind's counts inside `Session::receive` of a real follower, for 1,000 `READ`s of 20 objects, without link-time optimization.

**New ids.** `OBJ.ADD` takes the next id that lies on its shard, and counting up to it takes thousands of tries if there are thousands of shards.
Within a block of 10,000 ids, a second table lists the endings of each slot. It gives exactly the ids that counting gives, so the simulator's
model, which still counts, checks it. Ids in a row, or at steps of 10, 1,000, 1,024 or 2^22, fall on 20 or 256 shards within 7.5% of even; a test holds that.

**Subscriptions.** There are four times as many slots, so a slot now becomes whole after 8 items and not 32. The most items that are ever named stays at 131,072.

## Few ranges

Slots used to be dealt to followers by a hash, which would now make about 16,000 ranges. So leaders get runs of adjacent shards, and slots change hands in runs.

| Ranges in `CLUSTER SLOTS` | At first | After adding as many followers again, 40 at most | After ten replacements more |
|---|---|---|---|
| 1 leader, 3 followers | 4 | 15 | 24 |
| 3, 12 | 14 | 78 | 92 |
| 10, 40 | 64 | 265 | 283 |
| 8, 80 | 144 | 568 | 587 |

Each removal adds up to one range for each follower that is left, since all share the loss.

Runs exposed an accident. In a large cluster, a follower had come to link to all of its region's leaders only because it polls sleeping shards in order,
and adjacent shards had different leaders. With runs, a test saw it reach 3 leaders of 20 in ten seconds. It now keeps those links on purpose.

## Who is working

A cluster client never chooses a substitute for a dead follower: it asks the others for a new table. But followers have no links to each other.

- *Followers probe each other.* That is the square of the followers in links, for one bit each.
- *The shape records it.* A death would need a commit across regions, just when the region may be cut off.
- *Leaders say whom they are linked to.* **Chosen.** The links and their timeouts exist already, and a message goes only when one changes.

The price is that a follower without any leader cannot tell whether it or the leaders have failed. It keeps its last opinion. Sending its
clients away would be right for one isolated follower, but if the leaders were down, every follower would send its hits to a cold cache.

## What the clients needed

`make test-cluster-clients`, the slowest of two runs, one with TLS and a password:

| Seconds until reads go to their owners | A follower dies | It returns | One is added | What the example must do |
|---|---|---|---|---|
| redis-py 8.2.1 | 1.1 | 0.9 | 0.5 | It sets `reinitialize_steps=1`. |
| ioredis 6.2.0 | 0.3 | 0.8 | 0.6 | It names the key, since ioredis ignores `COMMAND`. |
| go-redis 9.14.0 | 0.5 | 0.4 | 0.5 | It reloads after a network error. Without that, a death took 10 s. |
| Jedis 8.0.2 | 1.8 | 0.4 | 0.5 | It names the key. |
| Lettuce 7.9.0 | 1.2 | 1.2 | 1.0 | It names the key, and allows a refresh every second. |

go-redis 9.24.0 passed too, when run by hand. The repository keeps 9.14 because it builds with Debian's Go. We tried Lettuce's
`REJECT_COMMANDS`, so that commands would not wait for a dead follower. It then rejected the first command to every follower, before it had dialled.

## What such a client costs

`liana bench run --stock-cluster` sends one request at a time on each pooled connection. [The benchmarks](../docs/benchmarks.md#a-stock-cluster-client)
have the figures. A profile of a follower, in one region at 6,600 renders a second with each command sent alone (`perf record -g`):

| Share of the follower's CPU | |
|---|---|
| Sending replies: the kernel delivering them to the client over loopback | 27% |
| Sending replies: the rest | 22% |
| Receiving commands | 9% |
| Sleeping and waking | 7% |
| The rest of the kernel | 5% |
| Our own code and the C library | 30% |

A trace showed one `recv` and one `send` for each command, so no call is wasted. **The cost is the number of packets**, which the client decides. We tried three things.

- **Holding misses back, as for clients that take tickets.** Three clusters ran side by side at that rate, and held their packets to the leader for 0, 2 and 5 ms. In three runs a render
  cost the leader 35 to 38, 34 to 36 and 34 to 37 µs. But the generator was short of CPU and sent in bursts, so the misses were partly batched already. With no gain
  shown, and a certain price in latency, it was not kept.
- **A cheaper turn.** Callgrind counted 13,700 instructions for a turn with one hit, of which the command took 3,100. A partition was flushed in every turn, even one
  of nothing but hits. And the table of owners was worked out again whenever the auditor fetched the catalog, which was our own new mistake. With both fixed it is 9,400, and
  300 seeds of the simulator have the same fingerprint with the flush as without. **It did not show in time:** in five runs side by side at 3,000 renders a second, followers
  took 176 to 187 µs before and 180 to 187 after. We had guessed 5%. It was kept because it is small and removes a pause of a millisecond.
- **A pipeline for each round**, which is the client's choice. With two followers, it took a render from 179, 189 and 206 µs to 157, 175 and 163, against our own client's 119 to 129.
  The gain must shrink as followers are added, since fewer of a round's ids share an owner.

Not tried: io_uring for clients' sockets. It would save the entry to each call, but not TCP's work, which is most of the table.

[A later entry](stock-client-cost.md) repeats these measurements on an idle machine.
