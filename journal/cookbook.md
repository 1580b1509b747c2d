# The cookbook, and the example's use of blocks, the feed and purges

A trial as a new user found a merged home feed, unique handles, UUID keys, expiry and search awkward or impossible. We answered each with
[a recipe](../docs/use/cookbook.md) instead of a new command. The recipes run as tests, so they cannot go out of date unnoticed.

## A home feed needs no merge command

In that trial, a feed for 1,000 follows took 91 to 229 ms, nearly all of it in the client, and the proposed fix was a merged range on the server. But each id is
cached by one follower, so a server's merge would have to gather lists from the other followers. The client can instead fetch less: the newest link of every
author, and then a page of only the 20 authors with the newest posts. That is 1,400 links instead of 20,000, for one more round trip.

These figures are from three runs of `make measure-home-feed`, on 32 cores with a load average of 58 to 81. Each run has 30 readers.

| Second render | Median | Slowest |
|---|---|---|
| A page of every author | 42, 68, 54 ms | 85, 121, 106 ms |
| The recipe | 11, 14, 12 ms | 49, 69, 72 ms |

The recipe's first render, which misses the followers' caches, had medians of 32, 34 and 37 ms. Its slowest took 69, 92 and 118 ms, so the target of 100 ms was missed in
one run. An earlier run, with 100 readers and five posts for each author, had a median of 35 ms and a slowest of 130 ms. We have not measured on an idle machine, or with
lists that must come from the disk.

## Two mistakes that running the recipes found

- The first search index assumed that every post is JSON. Another document's example had saved a post of plain text on the same server. The index raised an error at that
  change, and would have done so after every restart, because its cursor never moved past it. The recipe now tolerates a malformed post.
- The first sweeper ignored the results of its batch. A batch returns its errors instead of raising them, so against a server without `OBJ.PURGE` the test waited until its time limit, with no message.

## Deleting an account changed Threadleaf's schema

A purge finds only an object's own lists and their inverses. Threadleaf had no link from a person to their comments, and none from a comment back to its post. So it gained the
type `commented`, and `comments` gained an inverse. It purges comments, then posts, and the person last, so that a deletion that fails halfway can be repeated.
Something that the person writes during their deletion can escape it; a real application would end their logins first.

Notifications hold only ids, and the page looks up names and texts when it shows them. Otherwise they would be one more copy of a person's data to delete.
