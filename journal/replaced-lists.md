# Replacing a list

## The problem

A nightly batch could not replace yesterday's lists. An import kept the old links, and a clear followed by adds showed readers an empty or mixed list.

## Decisions

| Question | Chosen | Not built, and why |
|---|---|---|
| What the caches are sent | One change for each link, all of one version, as for `KEEP` | One change with the new state. It is smaller, but the leader's Bloom filters and a cut-off follower's kept changes would each need a second rule. |
| A link that stays | It is removed and added again, so that the new links fill the head in their order | To leave it: the head holds only what has passed through it, and would end short. |
| Its order among a connection's writes, and its locks | Those of a clear of that list | A new kind of target |
| A later replacement, in an undo | It leaves the mark of a cleared empty list, so no link that it lacks comes back | Its changes alone name only the links that it found or gave. |
| A file whose rows are not grouped | The bulk load's sorter, and then a pass that checks every list before one is written | To demand a sorted file: a list that came twice would silently lose its first rows. |

The contract sets no limit on the bytes. We took a block's 4 MiB, since the write is one log entry.

## Speed

One standalone server of a build without link-time optimization had two cores of a busy machine. Each file had 200,000 links in random order. The figures are the server's µs for a link.

| Lists | Into empty lists | Over full ones | An ordinary import |
|---|---|---|---|
| 10,000 of 20 links | 3.9 | 4.6, 4.6 | 31 |
| 200 of 1,000 links | 7.8 | 10.5, 14.5 | 38 |

The largest write, 1,000 links in the place of 10,000, took 48 to 64 ms. Its worker serves nothing else meanwhile, and reads the old links' rows without a prefetch. Renders beside such writes, and a cold disk, were not timed.
