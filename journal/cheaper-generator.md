# A cheaper load generator

This changes the measurement, and not the server. Builds are compared with one generator.

## The problem

At 29eaef6f the feed benchmark collapsed between 700,000 and 760,000 renders a second, with waits of 600 ms, although no server thread was more than 77% busy.

**We first blamed the follower.** Under a very heavy load it wakes only every 3 ms, and leaves the kernel at most 256 KiB of unsent replies, which would cap a connection at about that rate. But twice the connections changed nothing, and `ss` showed 1.3 to 1.6 MB
unread in the generator's own sockets. The generator spent 14 to 15 µs on a render, about as much as all the servers.

Most of its hot instructions were first loads from a render's state. That state is a kilobyte in five places, thousands of renders are in flight, and the replies evict it between two rounds. The more renders wait, the more of it is evicted, so a thread that falls behind stays behind.

## The options

| Option | Result |
|---|---|
| Touch the state of every reply that might be in the buffer, as before | 7.6% of the profile. It guessed three or four times too many replies, and loaded only one line of each round. |
| **Prefetch all the state of the next 16 replies** | Below |
| Check fewer answers, or less of each | Not tried, since the checks are the point |

| Cores for 500,000 renders a second, in alternating runs of 3 s on a busy machine, without LTO | | | |
|---|---|---|---|
| Before | 8.91 | 8.84 | 7.66 |
| After | 7.48 | 6.84 | 6.61 |

The second run of the old generator was only 88% on time, so that pair overstates the gain, which is about 15%.

## What remains

The profile is flat: parsing takes 8%, the check that versions never go back 7%, copying 5%, and routing 4%.
