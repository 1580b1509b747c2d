# The feed benchmark's graph and traffic

Liana's main figure is only as meaningful as the traffic behind it. TAO's published figures give a mix of operations and some sizes, but do not describe renders. LinkBench has 31% writes, and models the traffic below a cache.
TAOBench has no range queries and checks no answers. So `liana bench` has a model of its own. This entry records the choices in that model, most of which we reasoned about and did not measure.

## The graph

| Part | Choice | Source |
|---|---|---|
| Objects | users, 1 to 7 posts each, comments; log-normal sizes, mean 673 B | TAO's mean, LinkBench's spread |
| Link data | 39.5% empty, the rest log-normal with mean 98 B | TAO |
| Lists | 45% empty; 64% of the others hold one link; the rest have a Pareto tail (1.6) | TAO, LinkBench's p99 |
| Huge lists | four "stars", liked by 1/2 to 1/16 of all users, in 8% of feeds | TAO: 1% of counts are huge |
| Inverses | `liked_by` and `likes`, `follows` and `followed_by` | |

Feeds are never empty, since a render would then have no second round. A star's list is far shorter than TAO's half a million links, since it cannot have more likes than there are users. Payloads are random bytes, and do not compress.

**The size of the data** is counted in logical bytes: each object's data plus 8, and each link's data plus 24, counting both a link and its inverse. Type names, versions and indexes are not counted. The caches are given a quarter of that size, and must pay for those overheads from it.
`liana bench size` prints the size, which is 459 MB for the 48,000 users of a 32-core machine.

A cache of a quarter of the data means nothing if most of the data is never read. We calculated that a Pareto tail of 1.3 would have put about 40% of all comments beyond their list's first page, and so we chose 1.6. Also, a quarter of the ranges on long lists start at a
random depth. In a test, 60,000 renders of a 200-user graph returned 92% of its bytes.

## A render

A render is three rounds of reads, and each round depends on the answers to the one before:

1. A page's feed, one read about the page's owner, and one read about the viewer.
2. The comments of a post from that feed, one more read about that post, and two reads about any of the posts.
3. Three reads about the comments and users that round two returned, or about the posts if it returned too few.

The two ranges that lead to the next round are fixed. The other eight reads are drawn so that all ten together have TAO's mix, which a test checks to within 1%. A read that repeats another in its round is drawn again, since it would be a free hit. Ranges
ask for 10 links, or in 12% of cases for one. TAO's clients mostly ask for 1,000, and `--workload big-limits` does that.
The query "did I like this?" names the viewer, so it differs for each viewer. Half the time it asks the post's list of likers.

Pages are drawn from a Zipf distribution with exponent 0.99. Five times a second, a cold page becomes the most popular, and all the others move down one rank.

## Writes and sessions

There is one write for 500 reads, in TAO's mix. Writes have their own schedule and their own connections, and use `SESSION` and `ONCE`. Half go to items that are being read, and half to a hot set of their own, as TAOBench observed. New objects are made
with `OBJ.PUT`, and not with `OBJ.ADD`. A payload must depend on its id to be checked, and an id that may hash to any home region is the harder case.
Deletes remove what the run has created. A failed write is not sent again, and if more than 0.1% of writes fail, the trial fails.

A session lasts 50 renders on average, so about half of all renders carry a token. Each render picks one of its region's followers at random, or with `--route` sends each read to the slot's owner. After a write, the session renders again at once, and reads what it wrote. Sessions do not
change region. A write's latency includes waiting behind other writes, since a connection answers in order. So measure it at a low rate, where each write has a connection to itself.

## Checking answers without a copy of the graph

Load generators on several machines write to the same hot lists, so none of them can know a list's exact state. They check answers in these ways instead:

- The graph is a function of its size and seed, and a payload is a function of its item, so every byte is checked.
- Links that a run adds are newer than the generated links, and only one generated link in eight may ever be deleted. So a range shows whether a link is missing. It also bounds the list's count, and gives it exactly for lists of up to five links.
- A small table of recent answers catches one version with two different states, and versions that go back.
- A session must see its own last write. Any other read that misses an acknowledged write is counted as stale, and a trial fails if a read was stale by more than 5 s.

These checks cannot see the loss of another session's new link at a newer version, or a count that is too high when it is read alone. Tests corrupt a model server's answers in each of the ways listed above, and each corruption is caught.

## Timing

Renders arrive as a Poisson process, and a render is timed from when it was due. A render with an error counts as late. If a connection breaks, its round is sent to another follower while the clock keeps running.

When this entry was written, a load generator thread ran an iteration every 0.5 ms and sent one batch on each connection, with two connections to each follower for reads. That adds up to 2 ms to a render. It does help the server, as any
client that multiplexes users would. The report gives the load generator's own CPU and delay, so that a saturated load generator is visible.

`liana bench peak` fills the caches in a closed loop for 30 s, and then bisects the rate with trials of 10 s. The result is the rate of the fastest trial that passed, divided by the CPU that all server processes used in that trial. The
relays of `liana dev` play the part of the network, and are not counted.
