# Caches that outlive processes

## The problem

A restarted follower began with an empty cache, and the leaders' capacity for misses is what limits a region. On d8c3579b, at 70% of the highest rate, restarting all followers left 91% of renders on time.
Pausing them for as long left the misses unchanged, so the empty cache was the whole cost. Filling 24 GB again would take about 90 s at a million extra misses a second.

## The proof

| Option | Verdict |
|---|---|
| Restore the follower's whole state, as if it had been paused | A paused follower has rules for that, but they rest on timers, on what each replica has reported, and on the versions that connections have seen. It would also answer from the file before any leader had spoken, and a file would become evidence of a loss, which could stop a shard. |
| Save only the keys, and fetch them at the start | It needs no proof, but costs the leaders every miss that we wanted to spare them. |
| **Start as a new follower, and offer the saved position in the first request for a stream** | Chosen. The leader's answer is the one of a failover: a replay if it has passed through that very position, and has every change since. No message changed, so a leader of format 12 proves a cache too. |

So a restored follower is a cold one, to which a leader has given many fills at once. A recovery, old disks, a bulk load, a purge and an expiry needed no rule, and each has a story.

Three things needed care:

- **The position is named only to a replica that has reported as much.** A leader holds a request from a later history until it gets there, which might be never.
- **Hiding costs a hit nothing.** A hidden shard has a generation that no entry can have. Our first idea was to give the entries the *next* generation. But an entry's generation is a sum with its slot's, and a dropped slot would have revealed them.
- **Dropped entries stay in memory until they are evicted,** and a later fallback answers from invalidated entries. So the saved version bounds those, as the watermark does after a recovery.

The entries are saved one by one, and not as the arena's segments. So the number of threads, the memory, the hash seed and the arena's layout may all change across the restart.

The saved positions [have since become evidence](bugs/saved-cache-is-no-witness.md) after all, since promise 9 covers anything that survives.

## The place

| Option | Verdict |
|---|---|
| The data folder | Followers had kept no data on disk, and an operator may rely on that. A slow disk would also save little in five seconds. |
| A descriptor that systemd keeps | It ends with the unit, which is ideal, but exists nowhere else. |
| **A tmpfs** | Chosen. It costs memory for a moment, so the files take only a share of what is spare. A follower that stays down leaves its files until another node or `systemd-tmpfiles` deletes them. |

Any part of a cache is a cache. So the file is a chain of checksummed blocks, with the entries that have been read first, and a deadline or a full folder simply ends it. No sync or rename is needed.

In 300 seeds, the streams proved 1,858 saved shards, and 123 were dropped. [The benchmarks](../docs/benchmarks.md#losing-and-restarting-followers) have the figures under load.
By itself, saving turned a loss of 2.2 points of hits during a roll into none. It gained nothing in time there, since caches of 10 MB refill at once, and the roll waits for that. We have not timed a cache large enough to show more.

## Lent slots

We had expected a restart of 0.1 s to go unseen. But in two of four, the controller's round fell into it, and the follower lent all of its slots. Its clients then read from cold substitutes for up to 16 s, beside a warm cache.
So a follower's vitals now say that it has started warm, and it gets everything back in the next round. That came after the published runs, of which it would shorten the one of 44 s.

A cold follower whose restart goes unseen still gets all of its slots at once. Steps would not help it: its substitutes have had no time to warm, so they would only fill every entry twice.

## What stands in the way

- **The replay buffer must cover the stop.** It is a sixteenth of a leader's memory. A leader that has restarted has an empty one.
- **A follower in a container keeps less.** Its cache is three quarters of the limit, so the files can hold about a quarter of it. Freeing segments as they are written would lift that, and we have not built it.
- **A new pod has a new tmpfs,** unless it lands on the same machine and the chart is given a host's folder.
