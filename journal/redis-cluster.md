# Speaking the Redis Cluster protocol

## The problem

Only our own three clients knew which follower caches an id. With 32 followers on real machines, clients that did not route were late at a load that routing clients carried easily. Nearly every language already has a Redis Cluster client,
so we adopted that protocol's rule as our own. An id's slot is the CRC16 of its decimal digits, and shards are ranges of slots.

We measured everything here on a shared machine of 32 cores, whose load average was 50 to 190. Counts of instructions can be trusted there. Times are good to about a tenth, and shares on time mean nothing.

## Computing an id's slot

The old hash took a dozen instructions, and a hit computed it twice. A CRC takes a step for each digit. We considered two ways to make it cheap:

- *Compute it from the digits, while parsing the command.* We rejected this on paper. Leaders, changes and fills have only the number, and `007` must be in the same slot as `7`.
- *Look it up in tables, three digits at a time.* **We chose this.** The CRC is linear, so the contribution of each group of digits can be looked up separately. The tables take 28 KiB, of which an id touches a few cache lines. A hit now computes the slot once, and passes it to the cache.

| Instructions for a hit | Before | After |
|---|---|---|
| Ids of 4 digits | 1,492 | 1,498 |
| Ids of 16 digits | 1,533 | 1,588 |

These are callgrind's counts inside `Session::receive` of a real follower, for 1,000 `READ`s of 20 objects, without link-time optimization.

**New ids.** `OBJ.ADD` takes the next id that lies on its shard. With thousands of shards, counting up to that id takes thousands of tries.
So a second table lists, for a block of 10,000 ids, the last digits that lead to each slot. It gives exactly the ids that counting gives, and the simulator's model, which still counts, therefore checks it.
Consecutive ids, and ids at steps of 10, 1,000, 1,024 or 2^22, fall on 20 or 256 shards within 7.5% of evenly. A test checks that.

**Subscriptions.** There are now four times as many slots, so a follower is subscribed to a whole slot after 8 items, and not after 32. The most items that a follower can be subscribed to individually stays at 131,072.

## Keeping the number of slot ranges small

Slots used to be assigned to followers by a hash, which would now make about 16,000 ranges in the reply to a cluster client. So leaders get runs of adjacent shards, and slots move between followers in runs.

| Ranges in `CLUSTER SLOTS` | At first | After adding as many followers again, 40 at most | After ten replacements more |
|---|---|---|---|
| 1 leader, 3 followers | 4 | 15 | 24 |
| 3 leaders, 12 followers | 14 | 78 | 92 |
| 10 leaders, 40 followers | 64 | 265 | 283 |
| 8 leaders, 80 followers | 144 | 568 | 587 |

Removing a follower adds up to one range for each follower that is left, since they all take some of its slots.

The runs exposed something that had worked by accident. A follower in a large cluster had connected to all of its region's leaders only because it polls the shards without streams in order,
and adjacent shards had different leaders. With runs of shards, a test saw it reach only 3 leaders of 20 in ten seconds. It now keeps those connections on purpose.

## Knowing which followers are working

A cluster client never chooses a substitute for a dead follower. It asks the other followers for a new table of slots. But followers have no connections to each other, so they need a way to learn of the death.

- *Followers probe each other.* The number of connections would be the square of the number of followers, each to learn one bit.
- *The cluster config records it.* A follower's death would need a commit across regions, just when the region may be partitioned.
- *Leaders report which followers are connected to them.* **We chose this.** Those connections and their timeouts exist already, and a message is sent only when one changes.

The cost is that a follower with no connection to any leader cannot tell whether it or the leaders have failed. It keeps its last table. Redirecting its clients would be right for one isolated follower. But if the leaders were down, every follower would redirect reads that it could have answered to a follower that has not cached them.

## What the five stock clients needed

These times are from `make test-cluster-clients`. Each is the slower of two runs, one of them with TLS and a password.

| Seconds until reads go to their owners | A follower dies | It returns | One is added | What the example must do |
|---|---|---|---|---|
| redis-py 8.2.1 | 1.1 | 0.9 | 0.5 | It sets `reinitialize_steps=1`. |
| ioredis 6.2.0 | 0.3 | 0.8 | 0.6 | It names the key, since ioredis ignores `COMMAND`. |
| go-redis 9.14.0 | 0.5 | 0.4 | 0.5 | It reloads after a network error. Without that, a death took 10 s. |
| Jedis 8.0.2 | 1.8 | 0.4 | 0.5 | It names the key. |
| Lettuce 7.9.0 | 1.2 | 1.2 | 1.0 | It names the key, and allows a refresh every second. |

go-redis 9.24.0 passed too, when we ran it by hand. The repository keeps 9.14 because it builds with Debian's Go. We tried Lettuce's `REJECT_COMMANDS`, so that commands would not wait for a dead follower. But Lettuce then rejected the first command to every follower, before it had connected.

## What such a client costs

`liana bench run --stock-cluster` sends one request at a time on each pooled connection, and [the benchmarks](../docs/benchmarks.md#a-stock-cluster-client) have its figures. This is a profile of a follower, in one region at 6,600 renders a second, with each command sent alone (`perf record -g`):

| Share of the follower's CPU | |
|---|---|
| Sending replies: the kernel delivering them to the client over loopback | 27% |
| Sending replies: the rest | 22% |
| Receiving commands | 9% |
| Sleeping and waking | 7% |
| The rest of the kernel | 5% |
| Our own code and the C library | 30% |

A trace showed one `recv` and one `send` for each command, so no system call is wasted. **The cost is the number of packets**, which the client decides. We tried three things.

- **Holding misses back, as we do for clients that use tickets.** Three clusters ran side by side at that rate, and held their packets to the leader for 0, 2 and 5 ms. In three runs, a render
  cost the leader 35 to 38, 34 to 36 and 34 to 37 µs. But the load generator was short of CPU and sent in bursts, so the misses were partly batched already. We had shown no gain, and the added latency was certain, so we did not keep it.
- **A cheaper iteration of the event loop.** Callgrind counted 13,700 instructions for an iteration with one hit, of which the command took 3,100. A cache partition was flushed in every iteration, even an iteration
  with nothing but hits. And the table of slot owners was computed again whenever the auditor fetched the catalog, which was a new mistake of ours. With both fixed, the count is 9,400, and
  300 seeds of the simulator have the same fingerprint with the flush as without. **The saving did not show in CPU time.** In five runs side by side at 3,000 renders a second, followers
  took 176 to 187 µs before and 180 to 187 after. We had guessed a gain of 5%. We kept the change because it is small and removes a pause of a millisecond.
- **One pipeline for each round of a render**, which is the client's choice. With two followers, it took a render from 179, 189 and 206 µs to 157, 175 and 163, against our own client's 119 to 129.
  That gain must shrink as followers are added, since fewer of a round's ids then share an owner.

We did not try io_uring for the clients' sockets. It would save the entry to each system call, but not TCP's own work, which is most of the table.

[A later entry](stock-client-cost.md) repeats these measurements on an idle machine.
