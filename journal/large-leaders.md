# Large leaders on real machines

## The questions

We wrote these down before renting the machines. [The last runs](where-the-time-goes.md) left both, and one machine cannot answer either: its packets never leave it, and its wake-ups and disk are its own.

1. **Why did leaders of eight cores cost 64 µs for each further render?** Their stores were in the page cache, and on one machine deep stores with direct I/O cost 44.
2. **Did the highest rate really fall from 64,000 renders a second at d8c3579b to 36,000?** That was one search for each build, of 8 s a step, and the later build's compiler profile was out of date.

The smallest cluster for both is one region of 114 cores. Four leaders of eight cores get as many renders and replicas each as in the run that gave 64 µs. The 24 followers of two cores and eight application hosts of four are those of the run that gave 36,000.
The builds take turns on the same machines, each with its own proxy, and the rule for void seconds is unchanged.

## Why a large leader is dear

**It gathers nothing.** At these rates nearly every miss is a batch of its own, and nearly every write has its own log entry, syncs and packets. Seven workers make that worse, but two are only a sixth cheaper.

This is 3f0fbc8e. Each leader has 80 replicas in a model at 1 to 256, with 1.7 GB of store, 96 MiB of memory and direct reads. The clients send a tenth of a write with each render, which is what five regions bring to each.
Each cell is one trial of 12 to 20 s, and the leaders' hosts took 3% to 16% of their time. [The raw results](../docs/results/machines/large-leaders) have every trial. No answer was wrong.

| The leaders' µs for a render | At 12,000 a second | 24,000 | 48,000 | Each further render | Their network threads, workers and readers, at 48,000 | Switches for a render |
|---|---|---|---|---|---|---|
| Seven workers | 413 | 300 | 213 | **127** | 31, 66, 65 | 3.1 |
| Two workers | | 253 | 179 | 104 | 26, 53, 49 | 1.9 |
| Seven, with the store in the page cache | | 222 | 167 | 111 | 30, 82, 4 | 1.5 |
| Seven, and no writes | | 100 | 74 | 48 | 19, 4, 49 | 1.1 |

So we did not get the 64 µs again, but 111 with the store in the page cache. One region is not five: here the same four leaders are the primaries, voters and witnesses of every write, and the model flushes 256 times as often. We did not measure those two apart.

- **It is not the hardware.** A direct read cost these machines 29 to 36 µs alone and 3 in a batch of 64, and a wake-up 16 to 22. Our own machine has 26, 3.6 and 21.
- **Misses come one at a time.** Without writes, a leader read 7,100 items a second in 4,900 batches. A batch cost its reader 120 µs and 1.7 switches, so a miss cost 111 µs in all, where the large batches of one machine give 22.
- **Writes are the larger part**, with 78 of the 127 µs. A shard took 30 a second, so few can have shared an entry. A leader applied 2,400 a second, and for them wrote to RocksDB 5,700 times and synced 1,400 times. With two workers it wrote 2,500 times.
- **Syncing costs the same at any load.** The threads that sync and confirm took 0.26 cores and 7,000 switches a second, both at 24,000 and at 48,000.

In a profile of one leader at 36,000 renders a second, only 44% was the program's own code, and no function of it had over 3%.

| % of the leader | Own code | Futexes | Reading the disk | Syncing | Sockets and `epoll` | Other kernel |
|---|---|---|---|---|---|---|
| Readers, 31 | 13 | 4 | 11 | | | 3 |
| Workers, 29 | 17 | 7 | | | 1 | 4 |
| The network thread, 19 | 9 | 3 | | | 5 | 2 |
| Syncing and confirming, 14 | 2 | 2 | | 9 | | 1 |
| Compactions, flushes and the rest, 7 | 3 | | | | | 4 |

**Our wrong guess** was that the readers' calls of `pread`, which took twice as long as io_uring, were deep ranges. They seem to be the batches of one.

These leaders were a third busy at most, and each served 12,000 renders a second. A leader of Threadleaf would serve thirty times as many, and its shards take 1,000 writes a second, so its batches would fill by themselves.
**These figures are the cost of a cluster that is too large for its load, and not a basis for a projection.** But `benchmarks/together.sh`, with its ten shards and few followers, hides that cost.

## The highest rate did not fall

Each build had its own cluster on the same machines, with direct reads and the feed benchmark's own writes. They took turns in trials of 8 s. Only 3f0fbc8e's stores were scale models.

| % on time without void seconds, in each turn | d8c3579b | 1d5d46e6 | 3f0fbc8e |
|---|---|---|---|
| 36,000 renders a second | 99.999, 99.999, 100 | 99.999, 99.997, 100 | 100, 100, 100 |
| 48,000 | 99.996, 100, 100 | 100, 100, 100 | 99.998, 99.995, 100 |
| 64,000 | 99.95, 100, **91.1** | 99.98, 99.994, 100 | 99.998, 100, 100 |
| 72,000 | **97.5, 92.8** | | **95.9, 89.3** |
| 88,000 | **73, 49** | | **87, 77** |
| At 64,000: with the void seconds | **91.8, 92.9, 90.9** | **97.8, 96.2, 83.9** | **97.0, 96.5, 87.4** |
| The median render, ms | 30, 34, 28 | 25, 27, 29 | 28, 29, 31 |
| Followers' µs | 72, 71, 73 | 66, 65, 66 | 63, 68, 65 |
| Leaders' µs | 120, 112, 122 | 107, 102, 104 | 104, 107, 109 |

A third to three quarters of the seconds were void, and we repeated no trial.

**That rate was never the servers'.** Followers used a tenth of their cores and leaders a quarter. An application host has 512 clients, so at 9,000 renders a second they are all busy once a render takes 57 ms, and then renders queue for them.
The 36,000 was measured at bf1f9e9c, whose median at 64,000 was 42 ms against 33, because its replies missed the proxy's next tick. b457d7a1 corrected that before the release. We did not run bf1f9e9c again, so that remains the likely cause, and not a proven one.

## The next question

We wrote this after the run above, and before renting again.

**What gives way first in five regions, when the servers are the scarce part?** In every run so far the application hosts or the tunnels gave way, and the leaders were never half busy. One machine cannot say, since its regions share one disk.

So each region gets as few leaders as can lose one and still keep two copies: three, of eight cores, with 80 replicas each. It gets eight followers and twelve application hosts of four cores, which can offer 96,000 renders a second through proxies, and more in batches.
That is 534 cores with the idle machines and an observer. The builds take turns at rising rates. Then, at 70% of the highest rate that was on time, we kill a leader and later a follower of the same region, under `liana verify`.

## Five regions, on 534 cores

**This is far below Threadleaf's size**: 280 of these cores are the servers'. The hosts were as busy as in the run on 2,008 cores. [The figures](../docs/scale.md#five-regions-on-534-cores) are those of 8bc01bd3, and [both builds' trials](#what-the-later-build-gained) are below.
The table is 8bc01bd3, in the better of its two trials at 240,000 renders a second through 60 proxies.

| Phase | The limit | It took | Half had finished | 90% had | The last | Why the last were last |
|---|---|---|---|---|---|---|
| Loading 1.2 GiB, by 60 hosts | 7 s¹ | 95 s | 86 s | 93 s | 95 s | Waiting for the leaders: the last had the usual work and a calm host |
| Warming 40 followers, to 15% of misses | 0.1 s² | 70 s | 19 s | 70 s | 350 s | A slower machine, which lost 36% and lent its slots |
| A render | 10 ms³ | 26 ms | 26 ms | 91 ms | p99 7.9 s; 0.2% failed | Slower machines: 81% of the late renders began on the quarter of application hosts that lost over 30% |
| Its first round | 3.4 ms | 7.3 ms | 7.3 ms | 30 ms | p99 6.6 s; 8.8 s | The same. Such a host's 512 clients are all busy, and renders queue for them. |
| Its second | 3.4 ms | 8.0 ms | 8.0 ms | 28 ms | p99 78 ms; 602 ms | We did not trace these |
| Its third | 3.4 ms | 8.2 ms | 8.2 ms | 28 ms | p99 77 ms; 598 ms | The same |
| The servers' CPU for a render | 27 µs⁴ | 173 µs | | | | Followers 68, and leaders 105. With batching clients at 600,000 a second, 45 and 77. |

¹ Each leader must receive 0.8 GiB and write it twice, and we saw a disk write 250 MB/s. The leaders really wrote 25 times their data. 3f0fbc8e took 85 s, in one load.
² A cache of 39 MiB at 313 MB/s. A cache fills only on demand, and the load paused from second 22 to 60, for the other build's turn.
³ Three pings of 3.1 ms, and one more in the third of rounds that have a miss.
⁴ The floors of [the whole job](the-whole-job.md), from a machine of the same kind.

| % of each machine's cores | Computing | Sending and reading: kernel | Tunnel and probes | On disk | Taken by the host | Idle |
|---|---|---|---|---|---|---|
| Loading, until 90%: leaders | 22 | 16 | 9 | 16 | 14 | 23 |
| 240,000 through proxies: leaders | 12 | 9 | 13 | 8 | 21 | 37 |
| Followers | 5 | 5 | 26 | 0 | 20 | 44 |
| Application hosts | 7 | 13 | 16 | 0 | 19 | 46 |
| 840,000 in batches: leaders | 21 | 16 | 12 | 20 | 20 | 10 |
| Followers | 10 | 6 | 30 | 0 | 15 | 38 |
| Application hosts | 7 | 3 | 26 | 0 | 17 | 48 |

At 240,000 the machines mostly waited. Of a typical round's 8 ms, 3.1 were a ping's time, and 1.6 the follower with its misses. The rest was ticks, beats and queues.

### What the later build gained

The builds took turns in trials of 12 to 15 s, and each cell is 3f0fbc8e → 8bc01bd3. In the trial marked *none*, one region had only void seconds.

| Clients | Renders/s offered | On time, % | In the worst region, without void seconds | Median, ms | Reads and writes shed, in thousands | Followers' µs for a render | Leaders' µs |
|---|---|---|---|---|---|---|---|
| Proxies | 120,000 | **94, 97 → 96, 95** | 95, 99 → 99.93, 96 | 24, 20 → 20, 21 | 0, 0 → 0, 0 | 119, 109 → 122, 120 | 212, 170 → 142, 141 |
| | 180,000 | **94 → 93** | 97 → 92 | 22 → 22 | 0 → 0 | 83 → 83 | 165 → 124 |
| | 240,000 | **83, 91 → 83, 91** | none, 94 → 98, 93 | 30, 25 → 28, 26 | 87, 0 → 0, 0 | 69, 69 → 68, 68 | 143, 135 → 107, 105 |
| | 360,000 | **73 → 76** | 54 → 93 | 34 → 35 | 517 → 0 | 55 → 52 | 110 → 88 |
| Batching | 300,000 | **93 → 93** | 74 → 75 | 26 → 26 | 277 → 305 | 64 → 64 | 120 → 91 |
| | 420,000 | **83 → 88** | 38 → 55 | 31 → 28 | 861 → 651 | 53 → 52 | 102 → 83 |
| | 600,000 | **68 → 77** | 41 → 48 | 49 → 37 | 2,919 → 1,913 | 49 → 45 | 93 → 77 |
| | 840,000 | **57 → 63** | 45 → 39 | 70 → 54 | 5,519 → 5,037 | 44 → 44 | 82 → 74 |

**Its leaders cost 17% to 33% less up to 360,000 renders a second, and made half as many switches.** In the second turn at 240,000 they cost 105 µs against 135: workers 29 against 45, readers 34 against 50, and the network thread 18 against 16.
At 840,000, where batches are full anyway, they cost a tenth less. Followers cost the same, within the noise. Through proxies it shed nothing in these trials, and 3f0fbc8e shed in two of its six.
Up to 360,000 neither was clearly more punctual. Beyond that the later build had 5 to 9 points more on time, in one trial each.

Syncing, which had taken 11 µs or more in one region, took one or two here in both builds. We guess that entries wait for the distant voters, and so are fuller.

### What gives way

1. **Through proxies, the starved application hosts**, from the lowest rate. At 120,000 a second, hosts that lost under 10% were 0.01% and 0.6% late in two trials, and those that lost over 30% were 15% late.
2. **Then the starved leaders' disk reads**, from 300,000 a second. A read took a leader that lost 60% of its time 3 to 8 ms, and a calm one 0.2 to 1.5. Followers moved their misses to the prompter copy, as they should.
   But in São Paulo all three leaders were starved, and half of its renders were late or refused at 420,000.
3. **Then every leader's disk.** At 600,000 every region shed. The calm leaders, which had taken over the others' misses, made 60,000 to 69,000 reads a second, and we had timed such disks at 73,000 to 91,000 with nothing else to do.
   A batch of the store's reads took 3.7 ms, from 0.8 at 120,000. The leaders' own processes used 3 of their 8 cores.

**The network thread was not the limit**: at these higher rates it used at most 0.36 of a core. Past the limit a render got no dearer (77 µs at 600,000, and 74 at 840,000), but 28% of the renders failed at 840,000, and the leaders stalled their writes 97 times.
A last trial at 600,000, just after the faults and with the leaders losing 36% of their time, was only 33% on time. In its profile of a leader, readers took 33%, workers 27%, compactions 22% and the network thread 7%.

So at full size we expect the disks' reads to give way before the leaders' CPU. A render makes one, so **a leader with such a disk serves about 60,000 renders a second, however many cores it has.** More memory at the followers is the remedy that we have measured.

### The faults

We had planned one run, at 70% of the highest rate that was on time. Only 120,000 was, and only once, so we ran both at 84,000 and at 70% of the highest rate at which nothing was shed. [The figures](../docs/scale.md#killing-a-leader-and-a-follower) have both.
**Neither kept 99.9%, even before its first fault.** Virginia, which had the faults, was no later after them than before, except by 0.6 points without void seconds at 84,000. In that run 84 writes failed, at the leader's death.

The second run failed `liana verify`, and we did not repeat it. Its elections were prompt: the last write that found no primary was sent about a second after the kill. The long pauses were refusals by followers of Frankfurt and São Paulo, which are [still open](starved-hosts.md).
The restarted leader caught up in 12 s in the first run, and in about 30 in the second. `liana verify` did not judge the limit of 5 s on a failover in either, nor the change feed.
