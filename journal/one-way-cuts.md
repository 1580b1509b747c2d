# Writes after a link fails in one direction

## The problem

Probes in one region wrote to six shards, with 80 ms between regions, while each of eleven faults lasted 7 s. Most faults paused writes for 2 to 3 s. But when the probes' region could not send to the primary's, and still heard it, puts paused for 4.0 to 4.5 s.

We had blamed the detection of the cut, and meant to shorten the silence after which a connection is closed. A timeline of each write showed that to be wrong. The connection closed at 2.0 s, as it does after any cut.
The local replica stopped being current at 1.9 s, and the follower then gave it the two seconds that are meant for catching up after a heal.

## Options

| Option | Result |
|---|---|
| Close silent connections sooner | Not built. It would break the connections of every node that stalls for a second, and cause elections. |
| Shorten the two seconds | Not built. After each heal or election, followers would stream from another region for a moment. |
| Skip the wait if the replica lost its primary while it was already behind | Chosen. After a primary's death or a heal the order is the opposite, so nothing else changes. No election is involved. |

The story for it found a worse case. A follower left its replica only for one that was ahead, and on an idle shard none is. So its writes were refused for as long as the link was down. It now also leaves a replica that names no primary.

## Figures

The longest pause of any put, link or block, on three shared cores of a busy machine:

| Cut, from and to | Before, two runs | After, three runs |
|---|---|---|
| The probes' region to one leader | 4.46, 4.00 s | 3.01, 2.88, 2.82 s |
| The probes' region to the primary's | 4.32, 4.34 s | 3.22, 3.36, 3.30 s |
| The primary's region to the probes' | 4.19, 4.21 s | 3.98, 3.95, 3.62 s |

The runs did not alternate. A run with only the first of the two rules had 4.02 s in the last row, so that row's gain may be chance.

What is left is a link whose inverse write was applied just before the cut, so that its result is lost. The outbox sends it again only at its second timeout, 2.4 s, then [asks for the result](lost-results.md), and the client retries.
Sending again as soon as the connection closes should gain about 0.35 s. That is not built.
