# Where the time goes

## The questions

We wrote each of these down before renting its machines.

**1. Is one region on time on real hosts, and where does a render's time go there?** [Taking work from slow machines](slow-machines.md) was tested with signals that imitate a busy host, on one machine.
That cannot say whether real hosts' noise is the noise that we imitate, nor what a packet costs when it leaves the machine. With processes, the change still misses its own target of 0.05% late, at 0.11% to 0.13% over a whole run.

Lateness is a property of one region, so the smallest cluster that answers this has 112 cores: 16 leaders and 24 followers of two cores each, and eight application hosts of four. Two more machines of one core stay idle, to be pinged.
The rules are fixed beforehand:

- d8c3579b and the present build take turns on the same machines, three times each, at half of the highest rate. Each brings its own proxy. One series has only the hosts' own noise. Another also starves 30% of the servers,
  which are drawn anew for each pair, and include both copies of a shard.
- An application host's second is *void* if its own host took over 5% of it, or if its pings to both idle machines had a p99 over 10 ms. No server is ever left out. A trial with over a third of its seconds void is repeated once.
- Every trial is published, with and without its void seconds.
- It passes if all of the present build's trials have 99.9% on time in both series, without their void seconds, and d8c3579b fails the second series.

**2. Where does the time go in five regions of large nodes, and what gives way first?** We wrote this after the first run. That run's nodes had one thread each, and were never short of CPU, so nearly all of their cost was that of waking up.
The projection for Threadleaf assumes that a large node is as cheap for each render as a small one, and no run on real machines has had one. One machine cannot hold even a region of such nodes beside its load.

Threadleaf has some 17,000 cores, and we can rent 2,048. So each of five regions gets 14 leaders, 14 followers and 21 application hosts, all of eight cores. That is 2,008 cores with the idle machines and an observer, for about a quarter of an hour.
We load 9 GiB, and offer the fleet's shape at rising rates, with and without plans. Clients that batch then push the servers further than proxies can. Next come three kinds of traffic that Liana handles badly: weak skew, deep paging, and a flood of writes.
Last, under `liana verify`, we cut off a region, cut the power to a tenth of the servers, and destroy a leader. The rule for void seconds is the same, but no trial is repeated.

## One region, on 112 cores

This is bf1f9e9c, with a load generator that times the rounds. Its compiler profile was out of date, and d8c3579b's was not. The graph has 2.2 GiB in 512 shards. Each application host has one proxy with 512 clients.
The table has the calmest of the three trials at 24,000 renders a second. **This is far below Threadleaf's fleet**, which has some 17,000 cores.

| Phase | The limit | It took | Half had finished | 90% had | The last | Why the last were last |
|---|---|---|---|---|---|---|
| Loading, by 8 hosts | 6 s¹ | 57 s | 50 s | 57 s | 57 s | More work: its part had 12% more links than the mean |
| Warming 24 followers, to 15% of misses | 0.5 s² | 41 s | 37 s | 41 s | 397 s | A slower machine: its host took 28% to 45%, so its slots were lent, and it got no reads |
| A render | 7 ms³ | 29 ms | 29 ms | 39 ms | p99 108 ms; 334 ms | A slower machine: one application host had a p99 of 228 ms, and the other seven 42 to 56 |
| Its first round | 2.3 ms | 9.5 ms | 9.5 ms | 14 ms | p99 38 ms; 195 ms | The same. This round includes the wait for an idle client. |
| Its second | 2.3 ms | 9.8 ms | 9.8 ms | 14 ms | p99 35 ms; 131 ms | The same |
| Its third | 2.3 ms | 9.7 ms | 9.7 ms | 14 ms | p99 34 ms; 131 ms | The same |
| The servers' CPU for a render | 19 µs⁴ | 256 µs | | | | 53 µs for each further render, and 0.12 cores for each node at any rate |

¹ Each leader must receive 275 MiB, and write it twice. The most that we saw a tunnel carry was 48 MB/s, and a disk 100, so the true limit may be lower.
² Filling a cache of 23 MiB at 48 MB/s. A cache fills only on demand, so this phase really lasts for some 600,000 renders, and included a pause of 10 s.
³ Three pings of 1.9 ms, and one more in the quarter of rounds that have a miss.
⁴ The sum of [the floors](beats.md#what-remains) for an exchange with a proxy, ten hits, 0.8 misses and a fiftieth of a write. They are estimates, from a faster machine.

These are the measured shares of each machine's cores. *Sending* has two parts: Liana's time in the kernel, and the tunnel that carries the machine's packets. The second also has our probes, and the other build's idle cluster, which came to 2% to 6%.

| % | Computing | Sending: kernel | Tunnel | On disk | Taken by the host | Idle |
|---|---|---|---|---|---|---|
| Loading: leaders | 23 | 14 | 30 | 2 | 8 | 22 |
| Followers | 7 | 3 | 17 | 0 | 3 | 70 |
| Renders: leaders | 6 | 4 | 22 | 3 | 4 | 61 |
| Followers | 3 | 3 | 25 | 0 | 6 | 63 |
| Application hosts | 7 | 13 | 20 | 0 | 6 | 54 |

So the machines mostly waited. Of a mean round's 10.6 ms, 1.9 were a ping's time, and 0.5 the follower with its misses. The other 8.2 ms were the proxy's tick, the follower's beat, and queues in the tunnels and the application hosts.

1. **Gathering adds 3 to 4 ms to each round.** On calm hosts a round took 9 to 10 ms, where d8c3579b's took 6. The proxy allows followers 3 ms of a tick of 5, which suits loopback. With a round trip of 2 ms, the reply misses the next tick.
   We guessed that a longer tick would then be quicker, and were wrong. At 36,000 renders a second, a round took 10.9 and 12.3 ms with a tick of 5, 12.3 and 12.7 with one of 7, and 9.5 and 10.4 with none, which filled the tunnels.
2. **The servers' cost is that of waking up.** Each node used about an eighth of a core whatever the rate, and a leader more than a follower. The tunnels used three times what Liana did.
   In a profile of a leader, 53% was the kernel's, and 20% its scheduler alone. The threads that sync and confirm took 23%, for 45 writes a second. A follower spent 20% in `epoll_wait`, and a proxy 37% in `sendto`.
3. **A load is bound by the leaders' CPU.** Their threads queued for a core for 1.5 s in each second, and each leader wrote 19 times its data to disk. Their `--memory` was only 35 MiB.
4. **The tail is the application hosts'.** In the seconds in which their own host took under 20%, 0.003% of renders were late. Over 30%, half were. Slow servers made nothing late, although a quarter of them lost over 10%.

### The answer to the first question

**It does not pass**, so we did not repeat 25 and 250 nodes. [The figures](../docs/scale.md#one-region-on-noisy-hosts) have every trial.

- **Real noise is not the noise that we imitate.** Servers that lost 25% to 41% of their time overslept by only 1.4 to 3.2 ms, and our starved ones by up to 28. The controller relieved a few of them for a minute each. But d8c3579b was as punctual, so nothing shows that this helped.
- **The imitation was harsher here than on one machine.** It leaves a node 7% of a core. These leaders needed 20%, where the benchmark's need 12%.
- **The controller found the twelve starved nodes in 4 to 7 s, but relief took up to 45.** It copies shards off the very leaders that are starved. In the last 20 s, the present build was 0.87%, 0.004% and 0.01% late, and d8c3579b 2.4%, 0.28% and 0.73%.
- **Until then it was later than d8c3579b in two pairs, and it shed renders, which d8c3579b never did.** With the first pair's victims and balancing paused, a new cluster was 1.6% late instead of 5.7%, and shed nothing.
  That does not convict the controller: the two runs differed as much in their first 4 s, before it had acted. It is the first thing to try again, by copying a shard only from a prompt leader or more slowly.
