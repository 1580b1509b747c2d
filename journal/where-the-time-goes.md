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
3. **A load is bound by the leaders' CPU.** Their threads queued for a core for 1.5 s in each second, and each leader wrote 19 times its data to disk. Their `--memory` was only 35 MiB, and we counted at the device, so this includes the file system's own writes.
4. **The tail is the application hosts'.** In the seconds in which their own host took under 20%, 0.003% of renders were late. Over 30%, half were. Slow servers made nothing late, although a quarter of them lost over 10%.

### The answer to the first question

**It does not pass**, so we did not repeat 25 and 250 nodes. [The figures](noisy-hosts-at-scale.md#one-region-on-noisy-hosts) have every trial.

- **Real noise is not the noise that we imitate.** Servers that lost 25% to 41% of their time overslept by only 1.4 to 3.2 ms, and our starved ones by up to 28. The controller relieved a few of them for a minute each. But d8c3579b was as punctual, so nothing shows that this helped.
- **The imitation was harsher here than on one machine.** It leaves a node 7% of a core. These leaders needed 20%, where the benchmark's need 12%.
- **The controller found the twelve starved nodes in 4 to 7 s, but relief took up to 45.** It copies shards off the very leaders that are starved. In the last 20 s, the present build was 0.87%, 0.004% and 0.01% late, and d8c3579b 2.4%, 0.28% and 0.73%.
- **Until then it was later than d8c3579b in two pairs, and it shed renders, which d8c3579b never did.** With the first pair's victims and balancing paused, a new cluster was 1.6% late instead of 5.7%, and shed nothing.
  That does not convict the controller: the two runs differed as much in their first 4 s, before it had acted. It is the first thing to try again, by copying a shard only from a prompt leader or more slowly.

## Five regions, on 2,008 cores

This is 834ecf04 with the proxy of b457d7a1, which leaves room for the round trip in its slack. **It is the largest cluster that we could rent, and an eighth of Threadleaf's.** The renders are those of the last trial before the faults:
367,000 a second for 25 s, through one proxy on each of 105 hosts. [The figures](noisy-hosts-at-scale.md#five-regions-on-2008-cores) have the other trials. These hosts were far busier than the first run's.

| Phase | The limit | It took | Half had finished | 90% had | The last | Why the last were last |
|---|---|---|---|---|---|---|
| Loading 9 GiB, by 105 hosts | 7 s¹ | 116 s | 88 s | 111 s | 116 s | More work: the last had three times the links. The next ones had the usual work and calm hosts, so they waited for the leaders. |
| The 70 leaders applying it | The same | | 65 were current 8 s later | The same | Still 67 s behind then | Slower machines: four of those five had lost 38% to 56% of their time |
| Warming 70 followers, to 15% of misses | 0.5 s² | 24 s | 18 s | 21 s | 24 s | A slower machine, which lost 37% |
| A render | 14 ms³ | 37 ms | 37 ms | 109 ms | p99 2.5 s; 0.3% failed | Slower machines: 94% of the late renders began on an application host that was losing over 30% |
| Its first round | 4.7 ms | 11 ms | 11 ms | 38 ms | p99 2.2 s; 15 s | The same. Such a host's 512 clients are all busy, and renders queue for them. |
| Its second | 4.7 ms | 12 ms | 12 ms | 35 ms | p99 78 ms; 408 ms | The same |
| Its third | 4.7 ms | 12 ms | 12 ms | 35 ms | p99 78 ms; 533 ms | The same |
| The servers' CPU for a render | 25 µs⁴ | 336 µs | | | | 97 µs for each further render up to 735,000 a second, and 0.64 cores for each node at any rate |

¹ Each leader must receive 1.3 GiB, and write it twice. The most that we saw a tunnel carry was 313 MB/s, and a disk 415.
² A cache of 164 MiB at 313 MB/s. The cluster was overloaded meanwhile.
³ Three pings of 3.5 ms, and one more in the third of rounds that have a miss.
⁴ The same floors, with 1.2 misses and ten replicas.

| % of each machine's cores | Computing | Sending: kernel | Tunnel | On disk | Taken by the host | Idle |
|---|---|---|---|---|---|---|
| Loading, until 90%: leaders | 22 | 12 | 12 | 3 | 17 | 33 |
| Followers | 3 | 2 | 8 | 0 | 16 | 71 |
| Renders: leaders | 8 | 5 | 13 | 2 | 24 | 48 |
| Followers | 5 | 4 | 17 | 0 | 23 | 51 |
| Application hosts | 4 | 7 | 12 | 0 | 21 | 56 |

Again the machines mostly waited. Of a typical round's 12 ms, 3.5 were a ping's time, and 1.4 the follower with its misses. A batch of the store's reads took 0.2 ms. The rest was ticks, beats and queues, which we did not time apart.

**Our plan was wrong about the load.** We began with three proxies on each host. At 2,000 renders a second each they were too idle to gather, and the followers' tunnels filled at 60,000 packets a second.
We fell back on one proxy. So the trials that were meant to push the servers pushed the network instead, and Liana never used much over a third of the servers' cores. The stores were in the page cache, so this says nothing of disk reads.

## What stands in the way

We are 2.6 to 4 times the limit in a render's time, 13 times in its cost at these low rates, and 10 to 17 times in a load.

| Obstacle | The measurement | What we would try |
|---|---|---|
| **Starved application hosts** | By the host's steal time, 0.3% of renders were late under 5%, 0.6% up to 20%, 2.4% up to 30%, and 36% beyond. | Nothing in a server helps. The application's load balancer must avoid such hosts. |
| **Packets** | A follower's tunnel is full at about 60,000 a second. At 1.57 million renders a second, three clients on each host were 16% on time, and one was 64%. | Gathering from lower rates, and a tick that grows with the followers' packets. A real network may not need either. |
| **Threads that wake for little** | At any rate, a node of seven threads used 0.64 cores, and one of one thread 0.12. A leader handled 12,700 packets a second for 6,200 misses. | Fewer threads awake at a low load. |
| **A large node was not cheaper** | A further render cost 97 µs, of which 64 were the leaders'. Nodes of one core had 33 µs [in five regions](small-nodes-at-scale.md), on other hosts, and with clients that batched. With such clients, these nodes' whole cost was still 151 µs. | A profile of a large leader under this load, which we did not take. |
| **The signal of slowness is too weak on real hosts** | The longest oversleep had a median of 0.2 ms under 10% of steal time, 1.7 from 30%, and 3.1 from 45%. The limit is over 3 ms. So of 45 servers that lost over 30%, at most four were relieved, although their followers' reads took two to four times as long. | Steal time as a second signal. We left the margin alone: a third of the servers would have stood out, and the first run suggests that relief has a price. |
| **Followers shed with idle cores** | At 1.57 million renders a second, 7% of renders were refused, mostly as `saturated`, while followers used 16% of their cores and leaders 23%. | We guess that stolen time stretches an iteration past the 5 ms that count as saturation, so that slow misses shed hits too. Count the thread's own CPU time instead. |
| **A load writes too much** | Each leader's device wrote 363 MB/s, or 29 times its data, and its threads queued for cores. | [A bulk load](bulk-loads.md), which we did not use. |
