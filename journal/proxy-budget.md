# One budget for the proxy

## The problem

The proxy guessed its growth from the bytes that it received, and had two answers to a lack of room: refuse the item, or close the client. So [wide plans](bugs/wide-plans-exceed-proxys-memory.md) took it to
three times its bound, while an idle one [refused](bugs/proxy-sheds-reads-without-load.md) what a follower answers.

## The design

- **Growth is reported where it happens**: a connection's at the end of its turn, a read's at each answer and each round, and a link's as it receives or is given a command. The full count, which walks all connections, follows once that adds up to a 32nd of the memory.
- **One queue for all that waits.** The pacing's backlog already held the reads with parts to send. It is now in the order of the replies, and also holds plans between two rounds, and reads whose answers were dropped. So a round takes its memory only when it is about to be sent.
- **The follower's rule for room**, `liana_plan::Room`, which both now call. The read whose reply is next always goes on, and the others while the connection holds under a third of its limit.
- **Wide rounds also ask the thread.** A round of over 200 ids waits while half of the memory is in use, unless [it fits beside those that are running](bugs/stuck-round-keeps-turn.md). Narrow ones never wait for others' memory, so a greedy client does not slow a render.

## What we did not build

These were ruled out by reasoning, and not by trial.

| Option | Why not |
|---|---|
| Only reporting a round's growth | It keeps the bound, but by closing clients whose plans could have waited for a few milliseconds. |
| Shedding the largest plan at the limit, as a follower does | The proxy knows a round's size before it makes it, so it need not waste the work. |
| Giving the interpreter each answer as it comes | A render's answers come in separate packets, and each would touch the interpreter's cold memory. It gets them at the round's end, or at 256 KiB. |
| A private link for each wide atomic read | That link goes to one follower, and not to the owner of the first id. |

## What it costs

Two proxies, one of each build, shared a core and a standalone server. Each had `liana bench fleet --clients 128 --rate 3500 --users 3000 --reads-per-write 0` for 6 s. The builds had no link-time optimization, and the machine was shared.

| µs of CPU for a render | Before | After |
|---|---|---|
| Rounds | 81.4, 79.6, 84.8 | 83.7, 80.2, 84.9 |
| Plans | 69.4, 70.4, 69.2 | 70.9, 71.5, 70.2 |

Later, with the two builds' ports swapped and a busier machine, rounds took 96.1, 93.6 and 88.2 against 95.7, 92.8 and 87.6, and plans 80.9, 76.9 and 62.0 against 79.7, 75.2 and 62.0. So it costs about 1%, and a little more for plans.

## Fuzzing

Only the plans' interpreter had been fuzzed. `liana-fuzz proxy` now sends the followers' fuzzed commands through a real relay to a follower in memory, with replies in pieces and links that break.
Five million inputs found nothing, and a hang that we planted in blocks was found within 20,000. It does not reach the sockets, TLS or the sweep, and its data is too small to fill a connection.
