# Serve an old copy, refuse, or wait

*This mechanism was later [replaced by one rule](source-selection-rule.md).*

Promise 4 forbids an old copy five seconds after a heal. Promise 7 demands it during a cut. A follower cannot always tell which it is in.
[Real machines](real-machines.md#a-follower-and-its-leader-came-back-together) tells how we came to refuse at all. That left 0.17 s of slack in the worst run, and one breach of promise 7.

The trial here is the one that found them: 55 nodes on six cores, with 6,000 writes a second of 3 KB. Two regions are killed for 35 s, then one for 30 s, and then both are cut off for 27 s.

| Change | Stale after each of the three heals | With no fault |
|---|---|---|
| Before (f6ae198) | 1.9, 1.0, 4.8 s | 3.7 s |
| Every offer must be reached in 3 s, counted from when the dial began | 2.9, 1.3, 4.1 s | 4.8 s |
| And a lag that went unnoticed counts, for up to a second | 4.5, 0.7, 3.8 s | 4.1 s |
| And [leaders no longer stall](catching-up.md), and reads wait in suspense | 0.7, 0.4, 3.2 s | 1.5 s |

Each row is one run on a shared machine, and the last has two changes in it. So the causes below come from the histories and logs, and not from these differences.

## Every offer counts

Only each replica's first offer was remembered, so a follower that caught up in steps could be twice the limit behind. And it was judged only when a message came, though late
messages are the trouble. Now all are remembered, and the view holds the time at which the copies expire. Two clocks for one deadline became one.

**That broke promise 7** (seed 1659415). A region was healed and cut off again within two seconds, and was refusing for versions that it could no longer get. A cut takes 2 s to notice.
So a read is now refused only when a far replica has answered a probe that was sent after the read came. Until then it waits, unless 8,192 others do.

## Suspense

In the third run a restarted follower heard no useful offer for 4.5 s: the far leader that it had reached fell silent. No rule about offers can fix that.

| Option | Verdict |
|---|---|
| Refuse until some replica confirms the copy | Not tried. A region that restarts during a cut would answer nothing. |
| Judge the copy's age by the wall clock | Not tried. It cannot tell a cut from a slow leader either. |
| Make reads wait, once, for at most 4 s | Chosen. |

The wait begins 3 s after a start with no current stream, or when a stream has long been unwell while a linked replica does not answer. It is shorter than a read may take, so a
region that is really cut off answers late, and refuses nothing. It buys 2 to 4 s of slack, and is no guarantee. The first version also held reads that had come earlier and waited
behind a write, and one ran out of time (seed 21429). A review then found that it refused what it had no room to hold: 3,808 of 12,000 reads, at a follower that restarted in a cut.
With no far link up, those are now served.

## Promise 8 binds a connection, and not a follower

A follower that has streamed from afar is ahead of its region's replica. If the WAN then fails, that replica may answer a miss only if the reader has not seen the item newer.
We refused if *any* client might have. In the trial's cut 2,600 reads were refused, and we first counted them all as breaches. Most were of items that the same connection had seen,
which promise 8 may forbid. But about 190 were a connection's first read of the item.

Now each connection notes what it is shown while a shard streams from afar, in a filter that it has only then (`shown.rs`). A read is refused only if both its
connection's filter and the follower's have the item. First reads refused, in the next three runs: none. In a trial with fewer and busier connections there were 3, which a filter's false positives would explain.
HTTP keeps the old rule, since its requests are spread over many connections.

Also, a far link that was up used to rule a stand-in out. Two regions that were cut off together then refused misses for as long as it lasted. Now a far replica
that says it is behind the follower stops counting after 2.5 s.

**That was still too coarse.** An independent check found 521 of 8,907 reads refused in one cut, of items that the connection had read only *before* they changed, and 9 of items that it had never read.
So a connection now notes an item only if the version shown is later than the detour's start, which also leaves its filter far emptier. And the filter, at first a fixed 4 KiB, now grows
from 1 KiB to 1.3 MiB: after 70,000 reads it had been full, and 6,420 of 14,566 first reads were refused. What remains is an item shown at a version that the replica
has since reached, and changed again; and false positives. To be exact, a connection would have to keep a version for each item.
