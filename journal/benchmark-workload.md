# What a feed render is, in the benchmark

The number that Liana is judged by is only as good as the traffic behind it. The published figures of TAO give
a mix of operations and some sizes, but no renders. LinkBench is 31% writes and models what lies below a cache;
TAOBench has no ranges and checks no answers. So `liana bench` has a model of its own. These are its choices,
most of them reasoned and not measured.

## The graph

| | Choice | From |
|---|---|---|
| Objects | users, 1 to 7 posts each, comments; log-normal sizes, mean 673 B | TAO's mean, LinkBench's spread |
| Link data | 39.5% empty, the rest log-normal with mean 98 B | TAO |
| Lists | 45% empty; 64% of the others hold one link; the rest have a Pareto tail (1.6) | TAO, LinkBench's p99 |
| Huge lists | four "stars", liked by 1/2 to 1/16 of all users, in 8% of feeds | TAO: 1% of counts are huge |
| Inverses | `liked_by` and `likes`, `follows` and `followed_by` | |

Feeds are never empty, or a render would have no second round. A star's list is far short of TAO's half a
million links, since it cannot have more likes than there are users. Payloads are noise, and do not compress.

**Data size** is logical bytes: each object's data plus 8, and each link's data plus 24, with both sides of
an inverse. Type names, versions and indexes are not counted, so they come out of the cache's quarter.
`liana bench size` prints it: 459 MB for the 48,000 users of a 32-core machine.

A quarter means nothing if most of the data is never read. By arithmetic, a tail of 1.3 would have put about 40%
of all comments beyond their list's first page, hence 1.6; and a quarter of the ranges on long lists start at a
random depth. In a test, 60,000 renders of a 200-user graph returned 92% of its bytes.

## A render

1. A page's feed; one read about its owner; one about the viewer.
2. The comments of a post from that feed; one more read about that post; two about any of the posts.
3. Three reads about the comments and users that round two returned, or the posts if it returned too few.

The two ranges that lead onward are fixed, and the other eight reads are drawn so that all ten have TAO's mix
(a test holds it to 1%). A read that repeats one of its round is drawn again, as it would be a free hit. Ranges
ask for 10 links, or in 12% for one. TAO's clients mostly ask for 1,000; that is `--workload big-limits`.
"Did I like this?" names the viewer, so it differs for each, and half the time it is put to the post's list.

Pages are drawn by Zipf 0.99. Five times a second a cold page becomes the most popular, and all others move down.

## Writes and sessions

There is one write for 500 reads, in TAO's mix, on its own schedule and its own connections, with `SESSION` and
`ONCE`. Half go to what is being read, and half to a hot set of their own, as TAOBench saw. New objects are made
with `OBJ.PUT`, not `OBJ.ADD`: the payload must name its id to be checked, and a hashed home is the harder case.
Deletes remove what the run has made. A failed write is not sent again, and more than 0.1% fail the trial.

A session lasts 50 renders on average, so about half of all renders carry a token. Each render picks a follower
of the region at random, or with `--route` sends each read to its owner. After a write, the session reloads at once and reads what it wrote. Sessions do not
change region. Write latency includes waiting behind other writes, since a connection answers in order; so
take it at a low rate, where each write has a connection to itself.

## Checking without a copy of the graph

Generators on several machines write to the same hot lists, so none can know a list's exact state. Instead:

- The graph is a function of its size and seed, and a payload is a function of its item, so every byte is checked.
- Links made in a run are newer than generated ones, and only one generated link in eight may ever be deleted.
  So a range shows whether a link is missing, and bounds the count, exactly so for lists of up to five.
- A small table of recent answers catches one version with two states, and versions that go back.
- A session must see its last write. Other reads that miss an acknowledged write are counted as stale, and a
  trial does not pass if any was stale by more than 5 s.

What it cannot see: the loss of another session's new link at a newer version, or a count that is too high when
it is read alone. Tests spoil a model server's answers in each way above, and each is caught.

## Timing

Arrivals are Poisson, and a render is timed from when it was due. An error is late; a round whose connection broke
is sent to another follower, with the clock running. A generator thread turns every 0.5 ms and sends one batch on
each connection; a follower has two for reads. That adds up to 2 ms to a render, and it does help the server, as any
client that multiplexes users would. The report gives the generator's CPU and delay, so that its limit shows.

`liana bench peak` fills the caches in a closed loop for 30 s, then bisects with trials of 10 s. The result is the
rate of the fastest trial that passed, over the CPU that all server processes used in that trial. The delay
relays of `liana dev` stand for the network, and are not counted.
